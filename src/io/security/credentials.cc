#include "io/security/credentials.h"

#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "common/check.h"
#include "common/resource_group.h"

namespace nyala {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kValidityDays = 30 * 365;

struct Identity {
  Key key{nullptr, EVP_PKEY_free};
  Certificate certificate{nullptr, X509_free};
};

std::unexpected<Error> make_openssl_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(ErrorCode::kIoError, "{}: {}", operation,
                    reason != nullptr ? reason : std::strerror(errno));
}

/// Returns 256 random bits in hexadecimal.
std::string generate_secret() {
  std::string bytes(32, '\0');
  NYALA_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
  return absl::BytesToHexString(bytes);
}

/// Self-signs if `issuer` is null.
Result<Identity> create_identity(const std::string& unit, const Extensions& extensions,
                                 const Identity* issuer, const std::string& organization = {}) {
  Identity identity;
  identity.key.reset(EVP_EC_gen("P-256"));
  identity.certificate.reset(X509_new());
  if (issuer == nullptr) issuer = &identity;
  X509* const certificate = identity.certificate.get();
  X509_NAME* const subject = X509_get_subject_name(certificate);
  const auto add_name = [&](const char* field, const std::string& value) {
    return X509_NAME_add_entry_by_txt(subject, field, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1,
                                      0);
  };
  const std::string secret = generate_secret();
  bool is_valid =
      identity.key && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), hash_bytes(secret) >> 1) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
      (organization.empty() || add_name("O", organization)) && add_name("OU", unit) &&
      add_name("CN", "nyala-" + secret.substr(0, 12)) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
      X509_set_pubkey(certificate, identity.key.get());
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [extension_id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str());
    is_valid = is_valid && extension != nullptr && X509_add_ext(certificate, extension, -1);
    X509_EXTENSION_free(extension);
  }
  if (!is_valid || X509_sign(certificate, issuer->key.get(), EVP_sha256()) == 0) {
    return make_openssl_error("create certificate");
  }
  return identity;
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool is_synced = fsync(descriptor) == 0;
  if (descriptor >= 0) close(descriptor);
  return is_synced ? Result<void>{} : make_openssl_error("sync " + directory.string());
}

Result<void> write_private_file(const std::string& path,
                                const std::function<int(BIO*)>& write_contents) {
  std::error_code error;
  const auto directory = std::filesystem::absolute(path).parent_path();
  if (std::filesystem::create_directories(directory, error)) {
    chmod(directory.c_str(), S_IRWXU);
    RETURN_IF_ERROR(sync_directory(directory / ".."));
  }
  const int descriptor =
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return make_openssl_error("create " + path);
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new_fd(descriptor, BIO_CLOSE),
                                                         BIO_free);
  if (write_contents(output.get()) <= 0 || fsync(descriptor) != 0)
    return make_openssl_error("write " + path);
  return sync_directory(directory);
}

Result<void> write_certificate(const std::string& path, const Identity& identity) {
  return write_private_file(
      path, [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

Result<void> write_key(const std::string& path, const Identity& identity) {
  return write_private_file(path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

Result<Identity> read_authority(const std::string& directory) {
  const auto open_input = [&](const char* name) {
    return std::unique_ptr<BIO, decltype(&BIO_free)>(BIO_new_file((directory + name).c_str(), "r"),
                                                     BIO_free);
  };
  const auto key_input = open_input("/ca-key.pem");
  const auto certificate_input = open_input("/ca.pem");
  Identity authority;
  if (key_input && certificate_input) {
    authority.key.reset(PEM_read_bio_PrivateKey(key_input.get(), nullptr, nullptr, nullptr));
    authority.certificate.reset(
        PEM_read_bio_X509(certificate_input.get(), nullptr, nullptr, nullptr));
  }
  if (!authority.key || !authority.certificate) {
    return make_openssl_error("read ca.pem and ca-key.pem in " + directory);
  }
  return authority;
}

/// Fails unless the file holds at least one certificate, and every one is well formed.
Result<std::vector<Certificate>> read_certificates(const std::string& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(path.c_str(), "r"), BIO_free);
  if (!input) return make_openssl_error("open " + path);
  std::vector<Certificate> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr))
    certificates.emplace_back(certificate, X509_free);
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)
    return make_openssl_error("read the certificates in " + path);
  ERR_clear_error();
  return certificates;
}

Result<std::vector<Certificate>> read_revocation_file(const std::string& directory) {
  const std::string path = directory + '/' + kRevocationFileName;
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  return read_certificates(path);
}

/// Replaces the file atomically, since a truncated one would readmit certificates.
Result<void> write_revocation_file(const std::string& directory,
                                   const std::vector<Certificate>& certificates) {
  const std::string path = directory + '/' + kRevocationFileName;
  const std::string temporary_path = path + ".new";
  RETURN_IF_ERROR(write_private_file(temporary_path, [&](BIO* output) {
    return std::ranges::all_of(certificates, [&](const Certificate& certificate) {
      return PEM_write_bio_X509(output, certificate.get()) == 1;
    });
  }));
  if (rename(temporary_path.c_str(), path.c_str()) != 0)
    return make_openssl_error("replace " + path);
  return sync_directory(directory);
}

/// 0.3.0 added cRLSign to the authority when it removed serverAuth from client certificates.
bool is_legacy_authority(const Certificate& certificate) {
  char unit[32] = {};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_organizationalUnitName,
                            unit, sizeof unit);
  return std::string_view(unit) == "authority" &&
         (X509_get_key_usage(certificate.get()) & KU_CRL_SIGN) == 0;
}

/// The authorities of versions before 0.3.0 may not sign one, and get none.
Result<void> write_revocation_list(const std::string& directory, const Identity& authority,
                                   const std::vector<Certificate>& revoked) {
  X509* const issuer = authority.certificate.get();
  if ((X509_get_key_usage(issuer) & KU_CRL_SIGN) == 0) return {};
  const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(X509_CRL_new(), X509_CRL_free);
  // Like the certificates, the list is valid for as long as the authority.
  ASN1_TIME* const start_time = X509_getm_notBefore(issuer);
  bool is_valid = X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) &&
                  X509_CRL_set1_lastUpdate(list.get(), start_time) &&
                  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer));
  for (const Certificate& certificate : revoked) {
    X509_REVOKED* const entry = X509_REVOKED_new();
    is_valid = X509_CRL_add0_revoked(list.get(), entry) && is_valid &&
               X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate.get())) &&
               X509_REVOKED_set_revocationDate(entry, start_time);
  }
  if (!is_valid || X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) == 0) {
    return make_openssl_error("create the revocation list");
  }
  return write_private_file(directory + '/' + kRevocationListFileName, [&](BIO* output) {
    return PEM_write_bio_X509_CRL(output, list.get());
  });
}

}  // namespace

Result<void> create_certificate_authority(const std::string& authority_directory) {
  if (access((authority_directory + "/ca.pem").c_str(), F_OK) == 0) {
    return make_error(ErrorCode::kAlreadyExists, "{} already holds a certificate authority",
                      authority_directory);
  }
  ASSIGN_OR_RETURN(const Identity authority,
                   create_identity("authority",
                                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                    {NID_subject_key_identifier, "hash"}},
                                   nullptr));
  RETURN_IF_ERROR(write_key(authority_directory + "/ca-key.pem", authority));
  RETURN_IF_ERROR(write_revocation_list(authority_directory, authority, {}));
  return write_certificate(authority_directory + "/ca.pem", authority);
}

Result<void> issue_credentials(const std::string& authority_directory, PeerRole role,
                               const std::string& output_directory,
                               const std::vector<std::string>& host_names,
                               const std::string& resource_group) {
  if (may_serve(role) && !resource_group.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} credentials cannot have a resource group",
                      role);
  }
  if (resource_group.size() > kMaxResourceGroupNameBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name of a resource group has at most {} bytes",
                      kMaxResourceGroupNameBytes);
  }
  if (!may_serve(role) && !host_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} credentials are only for clients, and so name no hosts", role);
  }
  ASSIGN_OR_RETURN(const Identity authority, read_authority(authority_directory));
  Extensions extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_ext_key_usage, may_serve(role) ? "serverAuth,clientAuth" : "clientAuth"},
      {NID_authority_key_identifier, "keyid"}};
  std::string alternative_names;
  for (const std::string& host_name : host_names) {
    in6_addr address{};
    const bool is_address = inet_pton(AF_INET, host_name.c_str(), &address) == 1 ||
                            inet_pton(AF_INET6, host_name.c_str(), &address) == 1;
    alternative_names += fmt::format(",{}:{}", is_address ? "IP" : "DNS", host_name);
  }
  if (!host_names.empty())
    extensions.emplace_back(NID_subject_alt_name, alternative_names.substr(1));
  ASSIGN_OR_RETURN(
      const Identity identity,
      create_identity(std::string(format_as(role)), extensions, &authority, resource_group));
  const std::string copy_path =
      fmt::format("{}/issued/{}-{}.pem", authority_directory,
                  (std::filesystem::path(output_directory) / "").parent_path().filename().string(),
                  absl::BytesToHexString(get_serial_number(identity.certificate.get())));
  RETURN_IF_ERROR(write_certificate(copy_path, identity));
  RETURN_IF_ERROR(copy_revocation_file(authority_directory, output_directory));
  RETURN_IF_ERROR(write_key(output_directory + "/key.pem", identity));
  RETURN_IF_ERROR(write_certificate(output_directory + "/certificate.pem", identity));
  return write_certificate(output_directory + "/ca.pem", authority);
}

uint64_t read_resource_group_id(const X509* certificate) {
  char name[kMaxResourceGroupNameBytes + 1] = {};
  const int size_bytes = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate),
                                                   NID_organizationName, name, sizeof name);
  return size_bytes > 0 ? get_resource_group_id(name) : 0;
}

Result<void> check_authority_separates_roles(const std::string& credentials_directory) {
  const std::string path = credentials_directory + "/ca.pem";
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  ASSIGN_OR_RETURN(const std::vector<Certificate> authorities, read_certificates(path));
  if (!std::ranges::all_of(authorities, is_legacy_authority)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} is an authority of Nyala 0.2.0 or earlier, whose read-only and read-write "
                    "certificates can pass as a gateway's or console's: replace all credentials "
                    "with those of `nyala credentials create`",
                    path);
}

Result<void> revoke_certificate(const std::string& authority_directory,
                                const std::string& certificate_path) {
  ASSIGN_OR_RETURN(const Identity authority, read_authority(authority_directory));
  ASSIGN_OR_RETURN(std::vector<Certificate> given, read_certificates(certificate_path));
  if (given.size() != 1 || X509_check_ca(given[0].get()) != 0 ||
      X509_verify(given[0].get(), authority.key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a certificate that {} has issued: pass a certificate.pem, or a "
                      "file from {}/issued",
                      certificate_path, authority_directory, authority_directory);
  }
  ASSIGN_OR_RETURN(std::vector<Certificate> revoked, read_revocation_file(authority_directory));
  revoked.push_back(std::move(given[0]));
  RETURN_IF_ERROR(write_revocation_file(authority_directory, revoked));
  return write_revocation_list(authority_directory, authority, revoked);
}

Result<void> copy_revocation_file(const std::string& authority_directory,
                                  const std::string& credentials_directory) {
  ASSIGN_OR_RETURN(const auto revoked, read_revocation_file(authority_directory));
  return revoked.empty() ? Result<void>{} : write_revocation_file(credentials_directory, revoked);
}

Result<std::set<std::string>> read_revoked_serial_numbers(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto revoked, read_revocation_file(directory));
  std::set<std::string> serial_numbers;
  for (const Certificate& certificate : revoked)
    serial_numbers.insert(get_serial_number(certificate.get()));
  return serial_numbers;
}

std::string get_serial_number(const X509* certificate) {
  const ASN1_INTEGER* number = X509_get0_serialNumber(certificate);
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(number)),
          static_cast<size_t>(ASN1_STRING_length(number))};
}

Result<void> write_password_file(const std::string& path) {
  return write_private_file(
      path, [](BIO* output) { return BIO_printf(output, "%s\n", generate_secret().c_str()); });
}

Result<std::string> read_password_file(const std::string& path) {
  std::string password;
  std::ifstream file(path);
  std::getline(file, password);
  if (password.ends_with('\r')) password.pop_back();
  if (!password.empty()) return password;
  return make_error(ErrorCode::kNotFound, "the password file {} is absent, empty or unreadable",
                    path);
}

}  // namespace nyala
