// The SHA-256 digest of the bytes that pass through a stream.
#pragma once

#include <arrow/io/interfaces.h>
#include <arrow/result.h>
#include <openssl/types.h>

#include <memory>
#include <string>

#include "common/result.h"

namespace nyala {

class DigestStream final : public arrow::io::OutputStream {
 public:
  /// `output` gets the bytes unless it is null. Close leaves it open.
  explicit DigestStream(std::shared_ptr<arrow::io::OutputStream> output);

  /// Returns the digest in hexadecimal. Call it once, after the last write.
  Result<std::string> finish_digest();
  uint64_t get_size_bytes() const { return size_bytes_; }

  using OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size_bytes) override;
  arrow::Result<int64_t> Tell() const override { return size_bytes_; }
  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }

 private:
  const std::shared_ptr<arrow::io::OutputStream> output_;
  const std::shared_ptr<EVP_MD_CTX> context_;
  bool is_valid_;
  int64_t size_bytes_ = 0;
};

}  // namespace nyala
