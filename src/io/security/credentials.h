// The cluster's certificate authority and the credentials that it issues.
//
// An authority directory holds ca.pem, ca-key.pem and a copy of each certificate in issued/. A
// credentials directory holds ca.pem, certificate.pem and key.pem; the certificate's organizational
// unit is the holder's role, and its organization that holder's resource group. Either may hold
// kRevocationFileName. Directories and files are readable only by their owner.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "io/network.h"

struct x509_st;

namespace nyala {

/// The certificates that the holder rejects, concatenated.
inline constexpr char kRevocationFileName[] = "revoked.pem";

/// The same as a CRL in the authority directory, for SQL drivers.
inline constexpr char kRevocationListFileName[] = "crl.pem";

/// True for the roles of servers and gateways. TLS clients accept no other certificate from a
/// server, whatever host they expect.
constexpr bool may_serve(PeerRole role) { return role >= PeerRole::kAdmin; }

/// Returns kAlreadyExists rather than replace an authority.
Result<void> create_certificate_authority(const std::string& authority_directory);

/// `host_names` (DNS names or IP addresses) matter only to clients that verify them, such as
/// browsers and PostgreSQL drivers; Nyala's own connections verify the authority and the role.
/// They require may_serve(role), and a `resource_group` requires the opposite.
Result<void> issue_credentials(const std::string& authority_directory, PeerRole role,
                               const std::string& output_directory,
                               const std::vector<std::string>& host_names = {},
                               const std::string& resource_group = {});

/// Fails if ca.pem has only authorities of 0.2.0 or earlier, whose client certificates browsers and
/// SQL drivers accept from a server. Succeeds without that file.
Result<void> check_authority_separates_roles(const std::string& credentials_directory);

/// Adds a certificate of this authority to its revocation file.
Result<void> revoke_certificate(const std::string& authority_directory,
                                const std::string& certificate_path);
/// Copies the authority's revocation file, if there is one.
Result<void> copy_revocation_file(const std::string& authority_directory,
                                  const std::string& credentials_directory);

/// Returns the serial numbers in the revocation file of `directory`; none if the file is absent.
Result<std::set<std::string>> read_revoked_serial_numbers(const std::string& directory);
/// Returns the big-endian bytes.
std::string get_serial_number(const x509_st* certificate);

/// Returns the get_resource_group_id of the holder's group, or 0.
uint64_t read_resource_group_id(const x509_st* certificate);

/// Writes 256 random bits in hexadecimal. Durable on return.
Result<void> write_password_file(const std::string& path);
/// Returns the first line, which must not be empty.
Result<std::string> read_password_file(const std::string& path);

}  // namespace nyala
