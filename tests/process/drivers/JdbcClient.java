import java.math.BigDecimal;
import java.sql.*;
import java.util.Arrays;

/** Uses batches, a fetch size and metadata, and prints what it observes. Arguments: URL, user, password. */
public class JdbcClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      connection.createStatement().execute("CREATE TABLE jdbc_orders (id bigint PRIMARY KEY, total numeric(10, 2))");

      PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_orders VALUES (?, ?) ON CONFLICT DO NOTHING");
      for (int index = 0; index < 1010; index++) {
        insert.setLong(1, index % 1000);
        insert.setBigDecimal(2, new BigDecimal("1.25"));
        insert.addBatch();
      }
      System.out.println("inserted " + Arrays.stream(insert.executeBatch()).sum());

      connection.setAutoCommit(false);
      Statement query = connection.createStatement();
      query.setFetchSize(64);
      BigDecimal total = BigDecimal.ZERO;
      for (ResultSet rows = query.executeQuery("SELECT total FROM jdbc_orders"); rows.next(); ) {
        total = total.add(rows.getBigDecimal(1));
      }
      System.out.println("total " + total);

      DatabaseMetaData metadata = connection.getMetaData();
      for (ResultSet rows = metadata.getColumns(null, null, "jdbc_orders", null); rows.next(); ) {
        System.out.println("column " + rows.getString("COLUMN_NAME") + " " + rows.getString("TYPE_NAME"));
      }
      for (ResultSet rows = metadata.getPrimaryKeys(null, null, "jdbc_orders"); rows.next(); ) {
        System.out.println("key " + rows.getString("COLUMN_NAME"));
      }
    }
  }
}
