#include "picture_scaling.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace softphone {
namespace {

// The range of source rows or columns, never empty, that index covers.
std::pair<size_t, size_t> get_source_range(size_t index, size_t count, size_t source_count) {
  const size_t begin = index * source_count / count;
  return {begin, std::max((index + 1) * source_count / count, begin + 1)};
}

}  // namespace

Picture scale_picture(const Picture& picture, unsigned width, unsigned height) {
  if (width == picture.width && height == picture.height) return picture;
  Picture result{width, height, {}};
  const uint8_t* plane = picture.pixels.data();
  for (const unsigned shift : {0U, 1U, 1U}) {
    const auto to_plane_size = [shift](size_t size) { return (size + shift) >> shift; };
    const size_t stride = to_plane_size(picture.width);
    for (size_t row = 0; row < to_plane_size(height); ++row) {
      const auto [top, bottom] = get_source_range(row, to_plane_size(height), to_plane_size(picture.height));
      for (size_t column = 0; column < to_plane_size(width); ++column) {
        const auto [left, right] = get_source_range(column, to_plane_size(width), stride);
        size_t sum = 0;
        for (size_t source_row = top; source_row < bottom; ++source_row)
          sum = std::accumulate(plane + source_row * stride + left, plane + source_row * stride + right, sum);
        result.pixels.push_back(static_cast<uint8_t>(sum / ((bottom - top) * (right - left))));
      }
    }
    plane += stride * to_plane_size(picture.height);
  }
  return result;
}

}  // namespace softphone
