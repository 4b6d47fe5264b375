#include "sim/simulated_disk.h"

#include <ranges>

namespace nyala::sim {
namespace {

constexpr size_t kSectorBytes = 512;

std::string get_parent(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == path.npos ? std::string() : path.substr(0, slash);
}

/// Returns the entries below `directory`. '0' is the character after '/'.
auto get_descendants(auto& entries, const std::string& directory) {
  return std::ranges::subrange(entries.lower_bound(directory + '/'),
                               entries.lower_bound(directory + '0'));
}

/// Most crashes keep nothing or everything; the rest keep each part independently.
double draw_survival_probability(Random& random) {
  constexpr double kProbabilities[] = {0, 0, 0.5, 0.9, 1};
  return kProbabilities[random.draw_below(std::size(kProbabilities))];
}

}  // namespace

void Inode::apply_change(std::string& contents, uint64_t offset, std::string_view bytes) {
  if (bytes.empty() || contents.size() < offset + bytes.size())
    contents.resize(offset + bytes.size());
  bytes.copy(contents.data() + offset, bytes.size());
}

void Inode::write_bytes(uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  apply_change(contents_, offset, bytes);
  unsynced_changes_.push_back({offset, std::string(bytes)});
}

void Inode::resize_contents(uint64_t size) {
  contents_.resize(size);
  unsynced_changes_.push_back({size, {}});
}

void Inode::sync_contents() {
  for (const Change& change : unsynced_changes_)
    apply_change(durable_contents_, change.offset, change.bytes);
  unsynced_changes_.clear();
}

void Inode::lose_unsynced_changes(Random& random) {
  contents_ = durable_contents_ = draw_crash_contents(random);
  unsynced_changes_.clear();
}

void Inode::flip_bit(Random& random) {
  const size_t offset = random.draw_below(contents_.size());
  const auto mask = static_cast<char>(1 << random.draw_below(8));
  contents_[offset] ^= mask;
  if (offset < durable_contents_.size()) durable_contents_[offset] ^= mask;
}

std::string Inode::draw_crash_contents(Random& random) const {
  std::string contents = durable_contents_;
  const double probability = draw_survival_probability(random);
  for (const Change& change : unsynced_changes_) {
    uint64_t offset = change.offset;
    std::string_view bytes = change.bytes;
    do {
      const std::string_view sector = bytes.substr(0, kSectorBytes - offset % kSectorBytes);
      if (random.draw_bool(probability)) apply_change(contents, offset, sector);
      offset += sector.size();
      bytes.remove_prefix(sector.size());
    } while (!bytes.empty());
  }
  return contents;
}

void SimulatedDisk::apply_change(Entries& entries, const Change& change) {
  if (!change.source.empty()) {
    const auto descendants = get_descendants(entries, change.source);
    const Entries moved_entries(descendants.begin(), descendants.end());
    entries.erase(descendants.begin(), descendants.end());
    entries.erase(change.source);
    for (const auto& [path, inode] : change.target.empty() ? Entries() : moved_entries) {
      entries[change.target + path.substr(change.source.size())] = inode;
    }
  }
  if (!change.target.empty()) entries[change.target] = change.inode;
}

template <class Predicate>
void SimulatedDisk::commit_changes(Predicate is_affected_path) {
  std::erase_if(unsynced_changes_, [&](const Change& change) {
    const bool is_affected = (!change.source.empty() && is_affected_path(change.source)) ||
                             (!change.target.empty() && is_affected_path(change.target));
    if (is_affected) apply_change(durable_entries_, change);
    return is_affected;
  });
}

void SimulatedDisk::record_change(Change change) {
  // Changes are recorded by path, so those inside a directory cannot stay pending once it moves.
  if (!change.source.empty() && !change.inode) {
    commit_changes([&](const std::string& path) { return path.starts_with(change.source + '/'); });
  }
  apply_change(entries_, change);
  unsynced_changes_.push_back(std::move(change));
}

Result<void> SimulatedDisk::check_directory(const std::string& path) const {
  const auto found = entries_.find(path);
  if (path.empty() || path == "/" || (found != entries_.end() && !found->second)) return {};
  return make_error(ErrorCode::kNotFound, "directory {} does not exist", path);
}

std::shared_ptr<Inode> SimulatedDisk::find_file(const std::string& path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : found->second;
}

Result<std::shared_ptr<Inode>> SimulatedDisk::create_file(const std::string& path) {
  RETURN_IF_ERROR(check_directory(get_parent(path)));
  std::shared_ptr<Inode> inode = find_file(path);
  if (inode) {
    inode->resize_contents(0);
  } else {
    inode = std::make_shared<Inode>();
    record_change({.target = path, .inode = inode});
  }
  return inode;
}

Result<void> SimulatedDisk::rename_path(const std::string& source, const std::string& target) {
  if (!entries_.contains(source))
    return make_error(ErrorCode::kNotFound, "{} does not exist", source);
  RETURN_IF_ERROR(check_directory(get_parent(target)));
  if (!get_descendants(entries_, target).empty()) {
    return make_error(ErrorCode::kIoError, "rename {}: directory {} is not empty", source, target);
  }
  record_change({source, target, find_file(source)});
  return {};
}

Result<void> SimulatedDisk::link_file(const std::string& source, const std::string& target) {
  std::shared_ptr<Inode> inode = find_file(source);
  if (!inode) return make_error(ErrorCode::kNotFound, "{} does not exist", source);
  RETURN_IF_ERROR(check_directory(get_parent(target)));
  record_change({.target = target, .inode = std::move(inode)});
  return {};
}

void SimulatedDisk::remove_path(const std::string& path) {
  if (entries_.contains(path)) record_change({.source = path, .inode = find_file(path)});
}

void SimulatedDisk::create_directories(const std::string& path) {
  const std::string parent = get_parent(path);
  if (!check_directory(parent)) create_directories(parent);
  if (!check_directory(path)) record_change({.target = path});
  commit_changes(
      [&](const std::string& changed_path) { return get_parent(changed_path) == parent; });
}

Result<void> SimulatedDisk::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(check_directory(path));
  const std::string directory = path == "/" ? "" : path;
  commit_changes(
      [&](const std::string& changed_path) { return get_parent(changed_path) == directory; });
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) const {
  RETURN_IF_ERROR(check_directory(path));
  std::vector<std::string> names;
  for (const auto& [entry_path, inode] : get_descendants(entries_, path)) {
    if (get_parent(entry_path) == path) names.push_back(entry_path.substr(path.size() + 1));
  }
  return names;
}

bool SimulatedDisk::corrupt_file(std::string_view path_part, Random& random) {
  for (const auto& [path, inode] : entries_) {
    if (inode && !inode->get_contents().empty() && path.ends_with(fmt::format("/{}", path_part))) {
      inode->flip_bit(random);
      return true;
    }
  }
  std::vector<Inode*> candidates;
  for (const auto& [path, inode] : entries_) {
    if (inode && path.contains(path_part) && !inode->get_contents().empty())
      candidates.push_back(inode.get());
  }
  if (!candidates.empty()) candidates[random.draw_below(candidates.size())]->flip_bit(random);
  return !candidates.empty();
}

DiskImage SimulatedDisk::draw_crash_image(Random& random) const {
  Entries entries = durable_entries_;
  const double probability = draw_survival_probability(random);
  for (const Change& change : unsynced_changes_) {
    if (random.draw_bool(probability)) apply_change(entries, change);
  }
  DiskImage image;
  for (const auto& [path, inode] : entries) {
    const std::string parent = get_parent(path);
    if (!parent.empty() && !image.entries.contains(parent)) continue;
    image.entries[path] = inode ? std::optional(inode->draw_crash_contents(random)) : std::nullopt;
  }
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  entries_.clear();
  unsynced_changes_.clear();
  for (const auto& [path, contents] : image.entries) {
    entries_[path] = contents ? std::make_shared<Inode>(*contents) : nullptr;
  }
  durable_entries_ = entries_;
}

void SimulatedDisk::restore_directory(const std::string& path, const DiskImage& image) {
  remove_path(path);
  create_directories(path);
  for (const auto& [entry_path, contents] : get_descendants(image.entries, path)) {
    durable_entries_[entry_path] = entries_[entry_path] =
        contents ? std::make_shared<Inode>(*contents) : nullptr;
  }
}

}  // namespace nyala::sim
