#include "media_files.h"

#include <filesystem>

namespace softphone {
namespace {

constexpr int kFrameSampleCount = to_sample_count(kAudioFrameDuration);

}  // namespace

AudioFileReader::AudioFileReader(const std::string& path) : file_(path) {
  if (file_.error() != 0) throw std::runtime_error("cannot read " + path + ": " + file_.strError());
  if (file_.samplerate() != kSampleRate || file_.channels() != 1) {
    throw std::runtime_error(path + " has " + std::to_string(file_.channels()) + " channels at " +
                             std::to_string(file_.samplerate()) + " Hz; convert it with `ffmpeg -ac 1 -ar 48000`");
  }
  if (file_.frames() < kFrameSampleCount) throw std::runtime_error(path + " is shorter than one frame of 20 ms");
}

Samples AudioFileReader::read_frame() {
  Samples samples(kFrameSampleCount);
  const sf_count_t read_count = file_.read(samples.data(), kFrameSampleCount);
  if (read_count < kFrameSampleCount) {
    file_.seek(0, SEEK_SET);
    file_.read(samples.data() + read_count, kFrameSampleCount - read_count);
  }
  return samples;
}

VideoFileReader::VideoFileReader(const std::string& path, unsigned width, unsigned height)
    : file_(path, std::ios::binary), picture_{width, height, ByteVector(width * height * 3 / 2)} {
  if (!file_) throw std::runtime_error("cannot read " + path + ": " + std::strerror(errno));
  if (width % 2 != 0 || height % 2 != 0) throw std::runtime_error("the width and height of " + path + " must be even");
  const uintmax_t file_size = std::filesystem::file_size(path);
  if (file_size == 0 || file_size % picture_.pixels.size() != 0) {
    throw std::runtime_error(path + " has " + std::to_string(file_size) + " bytes, which is no whole number of " +
                             std::to_string(width) + "x" + std::to_string(height) + " pictures in raw yuv420p");
  }
}

Picture& VideoFileReader::read_picture() {
  if (file_.peek() == EOF) file_.seekg(0);
  file_.read(reinterpret_cast<char*>(picture_.pixels.data()), std::ssize(picture_.pixels));
  return picture_;
}

WavFileWriter::WavFileWriter(const std::string& path)
    : path_(path), file_(path, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, kSampleRate) {
  if (file_.error() != 0) throw std::runtime_error("cannot create " + path + ": " + file_.strError());
}

void WavFileWriter::write_samples(const Samples& samples) {
  if (file_.write(samples.data(), std::ssize(samples)) != std::ssize(samples))
    throw std::runtime_error("cannot write " + path_ + ": " + file_.strError());
}

Y4mFileWriter::Y4mFileWriter(const std::string& path) : path_(path), file_(path, std::ios::binary) { check_stream(); }

void Y4mFileWriter::write_picture(const Picture& picture) {
  if (picture.pixels.empty()) return;
  if (!size_) {
    size_ = {picture.width, picture.height};
    file_ << "YUV4MPEG2 W" << picture.width << " H" << picture.height << " F" << kVideoFrameRate << ":1 Ip C420jpeg\n";
  }
  if (size_ != std::pair(picture.width, picture.height))
    throw std::runtime_error("the picture size has changed, which " + path_ + " cannot hold");
  file_ << "FRAME\n";
  file_.write(reinterpret_cast<const char*>(picture.pixels.data()), std::ssize(picture.pixels)).flush();
  check_stream();
}

void Y4mFileWriter::check_stream() const {
  if (!file_) throw std::runtime_error("cannot write " + path_ + ": " + std::strerror(errno));
}

}  // namespace softphone
