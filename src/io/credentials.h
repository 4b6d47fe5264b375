// The cluster's certificate authority and the credentials that it issues.
//
// An authority directory holds ca.pem and ca-key.pem. A credentials directory holds ca.pem,
// certificate.pem and key.pem; the certificate's organizational unit is the holder's role.
// Directories and files are readable only by their owner.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "io/network.h"

namespace nyala {

/// Returns kAlreadyExists rather than replace an authority.
Result<void> create_certificate_authority(const std::string& authority_directory);

/// `host_names` (DNS names or IP addresses) matter only to clients that verify them, such as
/// browsers and PostgreSQL drivers; Nyala's own connections verify the authority and the role.
Result<void> issue_credentials(const std::string& authority_directory, PeerRole role,
                               const std::string& output_directory,
                               const std::vector<std::string>& host_names = {});

/// Returns 256 random bits in hexadecimal.
std::string generate_secret();

}  // namespace nyala
