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
    if (size_ < Capacity) elements_[size_++] = element;
  }
  void truncate(size_t size) { size_ = std::min<size_t>(size_, size); }
  void remove_element(const Element& element) { size_ = std::remove(begin(), end(), element) - begin(); }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Element* begin() { return elements_.data(); }
  Element* end() { return begin() + size_; }
  const Element* begin() const { return elements_.data(); }
  const Element* end() const { return begin() + size_; }
  Element& operator[](size_t index) { return elements_[index]; }
  const Element& operator[](size_t index) const { return elements_[index]; }
  const Element& front() const { return elements_[0]; }
  const Element& back() const { return elements_[size_ - 1]; }
  bool contains(const Element& element) const { return std::find(begin(), end(), element) != end(); }
  // The elements from first_index on.
  InlineVector get_suffix(size_t first_index) const {
    InlineVector suffix;
    for (size_t index = first_index; index < size_; ++index) suffix.push_back(elements_[index]);
    return suffix;
  }

  bool operator==(const InlineVector& other) const { return std::equal(begin(), end(), other.begin(), other.end()); }

 private:
  std::array<Element, Capacity> elements_{};
  uint8_t size_ = 0;
};

}  // namespace wovenline
