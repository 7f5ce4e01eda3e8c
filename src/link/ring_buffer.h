#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "common/assertion.h"
#include "common/prefetch.h"

namespace wovenline {

// A FIFO whose elements keep one absolute index for life. It allocates on first use and doubles when full.
template <typename Element>
class RingBuffer {
 public:
  RingBuffer() = default;
  explicit RingBuffer(uint64_t first_index) : begin_(first_index) {}

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  uint64_t get_begin_index() const { return begin_; }
  uint64_t get_end_index() const { return begin_ + size_; }
  bool contains(uint64_t index) const { return index - begin_ < size_; }

  Element& operator[](uint64_t index) { return elements_[index & (capacity_ - 1)]; }
  const Element& operator[](uint64_t index) const { return elements_[index & (capacity_ - 1)]; }
  Element& front() { return (*this)[begin_]; }
  const Element& front() const { return (*this)[begin_]; }

  // Returns the index of the new element. It invalidates references to the others.
  uint64_t push_back(Element element) {
    if (size_ == capacity_) grow_storage();
    const uint64_t index = begin_ + size_++;
    (*this)[index] = std::move(element);
    return index;
  }

  // The slot keeps its value until it is reused.
  void pop_front() {
    ++begin_;
    --size_;
  }

  void pop_below(uint64_t index) {
    WOVENLINE_ASSERT(index - begin_ <= size_, "index is from get_begin_index() to get_end_index()");
    size_ -= index - std::exchange(begin_, index);
  }

  void prefetch_elements(uint64_t first_index, size_t count) const {
    if (capacity_ == 0) return;
    for (size_t offset = 0; offset < count; offset += std::max<size_t>(kCacheLineSize / sizeof(Element), 1)) {
      prefetch_bytes(&(*this)[first_index + offset], 1);
    }
  }

  void release_storage_if_empty() {
    if (size_ > 0 || capacity_ <= kMinCapacity) return;
    elements_.reset();
    capacity_ = 0;
  }

 private:
  // Enough for an idle link, which therefore never allocates twice.
  static constexpr uint32_t kMinCapacity = 4;

  void grow_storage() {
    const uint32_t capacity = std::max(kMinCapacity, capacity_ * 2);
    auto elements = std::make_unique<Element[]>(capacity);
    for (uint64_t index = begin_; index != begin_ + size_; ++index) {
      elements[index & (capacity - 1)] = std::move((*this)[index]);
    }
    elements_ = std::move(elements);
    capacity_ = capacity;
  }

  std::unique_ptr<Element[]> elements_;
  uint64_t begin_ = 0;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace wovenline
