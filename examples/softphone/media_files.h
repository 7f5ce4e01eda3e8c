// Files in the roles of microphone, camera, speaker and screen. Errors are std::runtime_error and name the file.
#pragma once

#include <fstream>
#include <sndfile.hh>

#include "media_packet.h"

namespace softphone {

// Reads any format of libsndfile, at kSampleRate and mono, in an endless loop.
class AudioFileReader {
 public:
  explicit AudioFileReader(const std::string& path);
  Samples read_frame();

 private:
  SndfileHandle file_;
};

// Reads raw pictures of an even width and height, in an endless loop.
class VideoFileReader {
 public:
  VideoFileReader(const std::string& path, unsigned width, unsigned height);
  Picture& read_picture();

 private:
  std::ifstream file_;
  Picture picture_;
};

class WavFileWriter {
 public:
  explicit WavFileWriter(const std::string& path);
  void write_samples(const Samples& samples);

 private:
  std::string path_;
  SndfileHandle file_;
};

// Writes YUV4MPEG2 at kVideoFrameRate, from the first picture that is not empty. All must have its size.
class Y4mFileWriter {
 public:
  explicit Y4mFileWriter(const std::string& path);
  void write_picture(const Picture& picture);

 private:
  void check_stream() const;

  std::string path_;
  std::ofstream file_;
  std::optional<std::pair<unsigned, unsigned>> size_;
};

}  // namespace softphone
