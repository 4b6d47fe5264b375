#include "interchange/backup/digest_stream.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

namespace nyala {

DigestStream::DigestStream(std::shared_ptr<arrow::io::OutputStream> output)
    : output_(std::move(output)),
      context_(EVP_MD_CTX_new(), EVP_MD_CTX_free),
      is_valid_(EVP_DigestInit(context_.get(), EVP_sha256()) == 1) {}

arrow::Status DigestStream::Write(const void* data, int64_t size_bytes) {
  is_valid_ = is_valid_ && EVP_DigestUpdate(context_.get(), data, size_bytes) == 1;
  size_bytes_ += size_bytes;
  return output_ ? output_->Write(data, size_bytes) : arrow::Status::OK();
}

Result<std::string> DigestStream::finish_digest() {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (!is_valid_ ||
      EVP_DigestFinal(context_.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) != 1) {
    return make_error(ErrorCode::kInternal, "SHA-256 failed: size_bytes={}", size_bytes_);
  }
  return absl::BytesToHexString(digest);
}

}  // namespace nyala
