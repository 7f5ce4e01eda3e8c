#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>

namespace wovenline {

// A trivially copyable vector of at most Capacity elements. push_back on a full vector is ignored.
template <typename Element, size_t Capacity>
class InlineVector {
 public:
  using value_type = Element;
  using const_iterator = const Element*;
  static constexpr size_t kCapacity = Capacity;

  InlineVector() = default;
  InlineVector(std::initializer_list<Element> elements) {
    for (const Element& element : elements) push_back(element);
  }

  void push_back(const Element& element) {
    if (size_ < Capacity) storage_.elements[size_++] = element;
  }
  void truncate(size_t size) { size_ = std::min<size_t>(size_, size); }
  void remove_element(const Element& element) { size_ = std::remove(begin(), end(), element) - begin(); }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Element* begin() { return storage_.elements.data(); }
  Element* end() { return begin() + size_; }
  const Element* begin() const { return storage_.elements.data(); }
  const Element* end() const { return begin() + size_; }
  Element& operator[](size_t index) { return storage_.elements[index]; }
  const Element& operator[](size_t index) const { return storage_.elements[index]; }
  const Element& front() const { return storage_.elements[0]; }
  const Element& back() const { return storage_.elements[size_ - 1]; }
  bool contains(const Element& element) const { return std::find(begin(), end(), element) != end(); }
  // The elements from first_index on.
  InlineVector get_suffix(size_t first_index) const {
    InlineVector suffix;
    for (size_t index = first_index; index < size_; ++index) suffix.push_back(storage_.elements[index]);
    return suffix;
  }

  bool operator==(const InlineVector& other) const { return std::equal(begin(), end(), other.begin(), other.end()); }

 private:
  struct InitializedStorage {
    std::array<Element, Capacity> elements{};
  };
  union UninitializedStorage {
    UninitializedStorage() {}  // NOLINT(modernize-use-equals-default)
    std::array<Element, Capacity> elements;
  };

  // Initializing a large vector would cost more than its use. NOLINTNEXTLINE(bugprone-sizeof-expression)
  std::conditional_t<(Capacity * sizeof(Element) >= 256 && std::is_trivially_copyable_v<Element>), UninitializedStorage,
                     InitializedStorage>
      storage_;
  uint8_t size_ = 0;
};

}  // namespace wovenline
