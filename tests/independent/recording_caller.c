/* One participant that uses only the public C API and records every packet and status change.
 *
 * Usage: recording_caller RECORD_FILE TICKET BIND_IP INSTANCE_ID SEND_START_US SEND_END_US CLOSE_US [VIDEO_KBIT_S...]
 * Times are CLOCK_MONOTONIC readings. RECORD_FILE is a shared mapping, so it is complete after SIGKILL. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
#include <wovenline/wovenline.h>

enum { kSent = 1, kReceived = 2, kStatus = 3, kWakeUp = 4 };
enum {
  kMaxRecordCount = 1 << 18, /* 2,000 records a second for two minutes. */
  kMaxFramePacketCount = 64, /* A key frame of a 4 Mbit/s layer. */
  kAudioIntervalUs = 20000,
  kFrameIntervalUs = 33333,
  kKeyFrameInterval = 75,
  kFixedArgumentCount = 8
};

/* recording.py has the same layout. */
typedef struct {
  int64_t time_us;
  uint64_t packet_id; /* The payload's first 8 bytes: instance, layer and sequence number. */
  uint64_t payload_hash;
  int32_t value; /* kSent: duration of the send call in us. kReceived: route length. kWakeUp: lateness in us. */
  uint16_t kind;
  uint16_t layer; /* kStatus: the status. */
  uint32_t size;  /* kStatus: the reason. */
  uint16_t route[WOVENLINE_MAX_ROUTE_LENGTH];
} Record;

static Record* records;
static atomic_size_t record_count;
static uint64_t instance_id;
static uint64_t random_state;
static int64_t clock_offset_us;
static int64_t clock_drift_ppm;

static int64_t get_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int64_t read_skewed_clock_us(void* user_data) {
  (void)user_data;
  const int64_t now_us = get_time_us();
  return now_us + clock_offset_us + now_us / 1000 * clock_drift_ppm / 1000;
}

static void sleep_until(int64_t time_us) {
  const struct timespec deadline = {time_us / 1000000, time_us % 1000000 * 1000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) != 0) continue;
}

/* SplitMix64. */
static uint64_t draw_random(void) {
  uint64_t value = random_state += 0x9e3779b97f4a7c15U;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

static void append_record(Record record) {
  const size_t index = atomic_fetch_add(&record_count, 1);
  if (index >= kMaxRecordCount) abort();
  records[index] = record;
}

static Record describe_payload(int kind, int64_t time_us, int layer, const uint8_t* data, size_t size) {
  Record record = {.time_us = time_us, .kind = kind, .layer = layer, .size = size};
  memcpy(&record.packet_id, data, size < sizeof(uint64_t) ? size : sizeof(uint64_t));
  record.payload_hash = 0xcbf29ce484222325U; /* FNV-1a. */
  for (size_t i = 0; i < size; ++i) record.payload_hash = (record.payload_hash ^ data[i]) * 0x100000001b3U;
  return record;
}

static void record_packet(void* user_data, const wovenline_packet* packet) {
  (void)user_data;
  Record record = describe_payload(kReceived, get_time_us(), packet->layer, packet->data, packet->size);
  record.value = (int32_t)packet->route_length;
  memcpy(record.route, packet->route, sizeof(record.route));
  append_record(record);
}

static void record_event(void* user_data, const wovenline_event* event) {
  (void)user_data;
  if (event->type != WOVENLINE_EVENT_STATUS) return;
  append_record(
      (Record){.time_us = get_time_us(), .kind = kStatus, .layer = event->state.status, .size = event->state.reason});
}

/* Sends byte_count bytes as one frame, in packets of 8 to max_packet_size bytes. */
static void send_frame(wovenline_call* call, int layer, size_t byte_count, size_t max_packet_size) {
  static uint64_t sequence_numbers[WOVENLINE_LAYER_COUNT];
  static uint64_t payloads[kMaxFramePacketCount][WOVENLINE_MAX_PAYLOAD_SIZE / sizeof(uint64_t) + 1];
  wovenline_buffer buffers[kMaxFramePacketCount];
  Record* sent_records[kMaxFramePacketCount];
  size_t packet_count = 0;
  for (; byte_count >= sizeof(uint64_t) && packet_count < kMaxFramePacketCount; ++packet_count) {
    const size_t size = byte_count < max_packet_size ? byte_count : max_packet_size;
    byte_count -= size;
    uint64_t* payload = payloads[packet_count];
    payload[0] = instance_id << 40 | (uint64_t)layer << 32 | sequence_numbers[layer]++;
    for (size_t i = 1; i <= size / sizeof(uint64_t); ++i) payload[i] = draw_random();
    buffers[packet_count] = (wovenline_buffer){(const uint8_t*)payload, size};
    const size_t index = atomic_fetch_add(&record_count, 1);
    if (index >= kMaxRecordCount) abort();
    sent_records[packet_count] = &records[index];
    records[index] = describe_payload(kSent, get_time_us(), layer, (const uint8_t*)payload, size);
  }
  if (packet_count == 0) return;
  if (wovenline_send_frame(call, layer, buffers, packet_count) < 0) {
    fprintf(stderr, "wovenline_send_frame failed: %s\n", wovenline_get_last_error());
    exit(1);
  }
  const int64_t end_us = get_time_us();
  for (size_t i = 0; i < packet_count; ++i) sent_records[i]->value = (int32_t)(end_us - sent_records[i]->time_us);
}

static void send_video_frames(wovenline_call* call, int is_key_frame, int layer_count, char** rates_kbit_s) {
  for (int i = 0; i < layer_count; ++i) {
    /* 0.96 compensates for the key frames, which are 4 times the mean. */
    const double mean_size = atof(rates_kbit_s[i]) * 1000 / 8 / 30 * 0.96;
    const double factor = is_key_frame ? 4 : 0.7 + (double)(draw_random() % 600) / 1000;
    /* One frame in 16 has packets that the SDK must fragment. */
    send_frame(call, i + 1, (size_t)(mean_size * factor), draw_random() % 16 == 0 ? WOVENLINE_MAX_PAYLOAD_SIZE : 1180);
  }
}

static void send_media(wovenline_call* call, int64_t start_us, int64_t end_us, int layer_count, char** rates_kbit_s) {
  int64_t audio_due_us = start_us + (int64_t)(draw_random() % kAudioIntervalUs);
  int64_t video_due_us = layer_count > 0 ? start_us + (int64_t)(draw_random() % kFrameIntervalUs) : end_us;
  uint64_t frame_index = draw_random() % kKeyFrameInterval;
  for (;;) {
    const int64_t due_us = audio_due_us < video_due_us ? audio_due_us : video_due_us;
    if (due_us >= end_us) return;
    sleep_until(due_us);
    const int64_t now_us = get_time_us();
    /* Media that was due during a stall is skipped, as by a capture device. */
    if (due_us == audio_due_us) {
      append_record((Record){.time_us = now_us, .kind = kWakeUp, .value = (int32_t)(now_us - due_us)});
      send_frame(call, WOVENLINE_LAYER_AUDIO, 80 + draw_random() % 71, WOVENLINE_MAX_PAYLOAD_SIZE);
      while (audio_due_us <= now_us) audio_due_us += kAudioIntervalUs;
    } else {
      send_video_frames(call, ++frame_index % kKeyFrameInterval == 0, layer_count, rates_kbit_s);
      while (video_due_us <= now_us) video_due_us += kFrameIntervalUs;
    }
  }
}

int main(int argc, char** argv) {
  if (argc < kFixedArgumentCount || argc >= kFixedArgumentCount + WOVENLINE_LAYER_COUNT) {
    fprintf(stderr, "Expected 7 to 10 arguments, but got %d\n", argc - 1);
    return 2;
  }
  const size_t file_size = kMaxRecordCount * sizeof(Record);
  const int fd = open(argv[1], O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (fd < 0 || ftruncate(fd, (off_t)file_size) != 0 ||
      (records = mmap(NULL, file_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) == MAP_FAILED) {
    perror(argv[1]);
    return 1;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  instance_id = strtoull(argv[4], NULL, 10);
  random_state = instance_id << 32;
  clock_offset_us = (int64_t)(draw_random() % 3600000000U);
  clock_drift_ppm = (int64_t)(draw_random() % 201) - 100;

  const wovenline_options options = {.struct_size = sizeof(options),
                                     .ticket = argv[2],
                                     .bind_ip = argv[3],
                                     .on_packet = record_packet,
                                     .on_event = record_event,
                                     .read_clock_us = read_skewed_clock_us};
  wovenline_call* call = NULL;
  if (wovenline_open_call(&options, &call) != WOVENLINE_OK) {
    fprintf(stderr, "wovenline_open_call failed: %s\n", wovenline_get_last_error());
    return 1;
  }
  send_media(call, atoll(argv[5]), atoll(argv[6]), argc - kFixedArgumentCount, argv + kFixedArgumentCount);
  sleep_until(atoll(argv[7]));
  wovenline_close_call(call, NULL);
  return 0;
}
