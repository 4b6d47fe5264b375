import java.sql.*;

/** Makes the JDBC calls of Spark's mode("overwrite") twice. Arguments: URL, user, password. */
public class JdbcOverwrite {
  static Connection openConnection(String[] arguments) throws SQLException {
    return DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
  }

  static void savePartition(String[] arguments, int version) throws SQLException {
    try (Connection connection = openConnection(arguments)) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
      PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_frame (\"version\",\"lane\") VALUES (?,?)");
      for (int row = 1; row <= 1500; row++) {
        insert.setInt(1, version);
        insert.setNull(2, Types.VARCHAR);
        insert.addBatch();
        if (row % 1000 == 0) insert.executeBatch();
      }
      insert.executeBatch();
      connection.commit();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = openConnection(arguments)) {
      Statement statement = connection.createStatement();
      for (int version = 1; version <= 2; version++) {
        if (version > 1) statement.executeUpdate("DROP TABLE jdbc_frame");
        statement.executeUpdate("CREATE TABLE jdbc_frame (\"version\" INTEGER NOT NULL, \"lane\" TEXT )");
        for (int partition = 0; partition < 2; partition++) savePartition(arguments, version);
        for (ResultSet rows = statement.executeQuery("SELECT count(*), version FROM jdbc_frame GROUP BY 2"); rows.next(); ) {
          System.out.println(rows.getLong(1) + " rows of " + rows.getInt(2));
        }
      }
    }
  }
}
