// A reference app: one participant of a call with Opus and VP8, from files and into files. See docs/softphone.md.
#include <CLI/CLI.hpp>
#include <future>
#include <iostream>
#include <thread>
#include <wovenline/wovenline.hpp>

#include "audio_receiver.h"
#include "audio_sender.h"
#include "media_files.h"
#include "video_receiver.h"
#include "video_sender.h"

namespace softphone {
namespace {

using SteadyClock = std::chrono::steady_clock;

struct Options {
  std::string ticket_file;
  std::string bind_ip;
  std::string audio_input;
  std::string video_input;
  std::string audio_output;
  std::string video_output;
  std::string packet_log;
  unsigned width = 640;
  unsigned height = 360;
  uint32_t audio_kbit_s = 40;
  uint32_t video_kbit_s = 1000;
  unsigned warmup_s = 0;
  unsigned duration_s = 30;
};

// The time since the Unix epoch, without the steps of the system clock.
Duration to_media_time(SteadyClock::time_point time) {
  static const auto offset =
      std::chrono::system_clock::now().time_since_epoch() - SteadyClock::now().time_since_epoch();
  return std::chrono::floor<Duration>(time.time_since_epoch() + offset);
}

double divide_or_nan(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : NAN; }

class Softphone {
 public:
  explicit Softphone(const Options& options)
      : options_(options),
        audio_input_(options.audio_input),
        video_input_(options.video_input, options.width, options.height),
        video_sender_(options.width, options.height) {
    if (!options.audio_output.empty()) audio_output_.emplace(options.audio_output);
    if (!options.video_output.empty()) video_output_.emplace(options.video_output);
    if (!options.packet_log.empty()) {
      packet_log_.open(options.packet_log);
      packet_log_ << "layer,capture_time_us,arrival_time_us,frame_number,packet_index,packet_count,first_byte\n";
      if (!packet_log_) throw std::runtime_error("cannot write " + options.packet_log);
    }
    wovenline::CallOptions call_options;
    if (!(std::ifstream(options.ticket_file) >> call_options.ticket))
      throw std::runtime_error("cannot read a ticket from " + options.ticket_file);
    call_options.bind_ip = options.bind_ip;
    call_options.on_packet = [this](const wovenline_packet& packet) { handle_packet(packet); };
    call_options.on_event = [this](const wovenline_event& event) { handle_event(event); };
    call_.emplace(call_options);
  }

  // Each device has its own thread, so that encoding a picture never delays audio.
  void run_call() {
    start_time_ = SteadyClock::now();
    std::array tasks{start_task(kAudioFrameDuration, &Softphone::send_audio),
                     start_task(kPlayoutInterval, &Softphone::play_audio),
                     start_task(kVideoFrameDuration, &Softphone::send_video),
                     start_task(kVideoFrameDuration, &Softphone::play_video)};
    tasks.front().wait_for(std::chrono::seconds(options_.warmup_s));
    audio_receiver_.take_statistics();
    video_receiver_.take_statistics();
    for (std::future<void>& task : tasks) task.get();
    call_->close_call();
  }

  // Returns whether any audio was played.
  bool print_statistics() {
    const AudioStatistics audio = audio_receiver_.take_statistics();
    const VideoStatistics video = video_receiver_.take_statistics();
    const double duration_s = options_.duration_s;
    const double frozen_s = video.decoded_frame_count == 0 ? duration_s : video.frozen_time / 1.0s;
    std::cout << "concealed_percent=" << 100 * divide_or_nan(audio.concealed_time / 1.0s, audio.played_time / 1.0s)
              << " playout_delay_ms=" << divide_or_nan(audio.playout_delay_sum / 1.0ms, audio.played_packet_count)
              << " frozen_percent=" << 100 * frozen_s / duration_s
              << " video_kbit_s=" << 8e-3 * video.decoded_size / duration_s
              << " frames_per_second=" << video.decoded_frame_count / duration_s << '\n';
    return audio.played_packet_count > 0;
  }

 private:
  // Calls step every interval, with the time at which it was due. The failure of one task ends all.
  std::future<void> start_task(Duration interval, void (Softphone::*step)(Duration now)) {
    return std::async(std::launch::async, [this, interval, step] {
      const auto end_time =
          start_time_ + std::chrono::seconds(options_.warmup_s) + std::chrono::seconds(options_.duration_s);
      try {
        for (auto time = start_time_; time < end_time && !has_failed_; time += interval) {
          std::this_thread::sleep_until(time);
          (this->*step)(to_media_time(time));
        }
      } catch (...) {
        has_failed_ = true;
        throw;
      }
    });
  }

  void send_audio(Duration now) {
    const uint32_t rate_kbit_s = std::min(options_.audio_kbit_s, call_->get_statistics().audio_target_kbit_s);
    const ByteVector packet = audio_sender_.encode_frame(audio_input_.read_frame(), now, rate_kbit_s);
    call_->send_packet(WOVENLINE_LAYER_AUDIO, packet.data(), packet.size());
  }

  void send_video(Duration now) {
    Picture& picture = video_input_.read_picture();
    const wovenline_state state = call_->get_state();
    const bool is_active = (state.active_layer_mask & 1U << WOVENLINE_LAYER_VIDEO0) != 0;
    const bool is_encoder_late = to_media_time(SteadyClock::now()) > now + kVideoFrameDuration;
    if (!is_active || is_encoder_late || state.target_kbit_s <= options_.audio_kbit_s) return;
    const uint32_t rate_kbit_s = std::min(state.target_kbit_s - options_.audio_kbit_s, options_.video_kbit_s);
    const auto [packets, is_key_frame] = video_sender_.encode_picture(picture, now, rate_kbit_s);
    if (packets.empty()) return;
    std::vector<wovenline_buffer> buffers(packets.size());
    std::ranges::transform(packets, buffers.begin(), [](const ByteVector& packet) {
      return wovenline_buffer{packet.data(), packet.size()};
    });
    const bool is_sent = is_key_frame ? call_->send_key_frame(WOVENLINE_LAYER_VIDEO0, buffers)
                                      : call_->send_frame(WOVENLINE_LAYER_VIDEO0, buffers);
    // The following frames would refer to a dropped one.
    if (!is_sent) video_sender_.request_key_frame();
  }

  void play_audio(Duration now) {
    const Samples samples = audio_receiver_.read_samples(now);
    if (audio_output_) audio_output_->write_samples(samples);
  }

  // Video has the delay of audio, for lip synchronization.
  void play_video(Duration now) {
    video_receiver_.render_due_frames(now, audio_receiver_.get_target_delay());
    if (video_receiver_.poll_key_frame_request(now)) call_->request_key_frame(WOVENLINE_LAYER_VIDEO0);
    if (video_output_) video_output_->write_picture(video_receiver_.get_picture());
  }

  // It runs on the SDK's thread, so it only queues the packet.
  void handle_packet(const wovenline_packet& received) {
    const Duration now = to_media_time(SteadyClock::now());
    std::optional<MediaPacket> packet = decode_packet({received.data, received.size});
    if (!packet) return;
    if (const PacketHeader& header = packet->header; packet_log_.is_open()) {
      packet_log_ << received.layer << ',' << header.capture_time.count() << ',' << now.count() << ','
                  << header.frame_number << ',' << header.packet_index << ',' << header.packet_count << ','
                  << int{packet->payload.front()} << '\n';
    }
    if (received.layer == WOVENLINE_LAYER_AUDIO) {
      audio_receiver_.insert_packet(now, std::move(*packet));
    } else if (received.layer == WOVENLINE_LAYER_VIDEO0) {
      video_receiver_.insert_packet(now, std::move(*packet));
    }
  }

  void handle_event(const wovenline_event& event) {
    if (event.type == WOVENLINE_EVENT_KEY_FRAME_REQUEST && event.layer == WOVENLINE_LAYER_VIDEO0)
      video_sender_.request_key_frame();
    if (event.type == WOVENLINE_EVENT_STATUS) {
      std::cerr << "status=" << wovenline_get_status_name(event.state.status)
                << " reason=" << wovenline_get_reason_name(event.state.reason) << '\n';
    }
  }

  const Options options_;
  AudioFileReader audio_input_;
  VideoFileReader video_input_;
  std::optional<WavFileWriter> audio_output_;
  std::optional<Y4mFileWriter> video_output_;
  std::ofstream packet_log_;
  AudioSender audio_sender_;
  VideoSender video_sender_;
  AudioReceiver audio_receiver_;
  VideoReceiver video_receiver_;
  SteadyClock::time_point start_time_;
  std::atomic<bool> has_failed_ = false;
  // Last, because its callbacks use the other members until it is destroyed.
  std::optional<wovenline::Call> call_;
};

void add_options(CLI::App& app, Options& options) {
  // The limit of VP8.
  const CLI::Range size_range(2, 16'382);
  app.option_defaults()->always_capture_default();
  app.add_option("--ticket-file", options.ticket_file, "From the control API")->required();
  app.add_option("--bind", options.bind_ip, "The local IP address toward relays");
  app.add_option("--audio-input", options.audio_input, "A sound file, mono at 48 kHz")->required();
  app.add_option("--video-input", options.video_input, "Raw yuv420p at 30 frames/s")->required();
  app.add_option("--width", options.width, "Of --video-input")->check(size_range);
  app.add_option("--height", options.height, "Of --video-input")->check(size_range);
  app.add_option("--audio-output", options.audio_output, "A WAV file for what the speaker plays");
  app.add_option("--video-output", options.video_output, "A Y4M file for what the screen shows");
  app.add_option("--packet-log", options.packet_log, "A CSV file with the times of each received packet");
  app.add_option("--audio-kbit-s", options.audio_kbit_s, "The admitted audio rate")->check(CLI::Range(13, 510));
  app.add_option("--video-kbit-s", options.video_kbit_s, "The admitted rate of video0")->check(CLI::Range(30, 100'000));
  app.add_option("--warmup-s", options.warmup_s, "Unmeasured time before --duration-s");
  app.add_option("--duration-s", options.duration_s, "The measured time")->check(CLI::PositiveNumber);
}

}  // namespace
}  // namespace softphone

int main(int argument_count, char** arguments) try {
  CLI::App app("One participant of a Wovenline call with Opus and VP8. The input files repeat.");
  softphone::Options options;
  softphone::add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  softphone::Softphone phone(options);
  phone.run_call();
  if (!phone.print_statistics()) throw std::runtime_error("no audio arrived from the other participant");
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
