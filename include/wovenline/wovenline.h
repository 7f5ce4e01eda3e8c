/* libwovenline: one participant's end of a call over a Wovenline relay mesh. The manual is docs/sdk.md.
 *
 * The ABI is stable: functions, enumerators and trailing structure fields are only ever added. */
#ifndef WOVENLINE_WOVENLINE_H_
#define WOVENLINE_WOVENLINE_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#ifndef _WIN32
#define WOVENLINE_API __attribute__((visibility("default")))
#elif defined(WOVENLINE_BUILDING_LIBRARY)
#define WOVENLINE_API __declspec(dllexport)
#else
#define WOVENLINE_API
#endif

enum {
  WOVENLINE_LAYER_COUNT = 4,
  WOVENLINE_MAX_PAYLOAD_SIZE = 1500,
  WOVENLINE_MAX_MESSAGE_SIZE = 16384,
  WOVENLINE_MAX_ROUTE_LENGTH = 6,
  /* Including networks that are being removed. */
  WOVENLINE_MAX_NETWORK_COUNT = 8,
  WOVENLINE_MAX_REGION_COUNT = 256,
  WOVENLINE_MAX_REGION_NAME_SIZE = 64,
  WOVENLINE_DEADLINE_MS = 400
};

/* Negative results are errors, and wovenline_get_last_error describes them. */
typedef enum wovenline_result {
  WOVENLINE_OK = 0,
  /* Not carried: the layer is paused, shed, not admitted or above its rate, or no relay is reachable. */
  WOVENLINE_DROPPED = 1,
  WOVENLINE_ERROR_INVALID_ARGUMENT = -1,
  WOVENLINE_ERROR_INVALID_TICKET = -2,
  /* A payload or a message is empty, or exceeds WOVENLINE_MAX_PAYLOAD_SIZE or WOVENLINE_MAX_MESSAGE_SIZE. */
  WOVENLINE_ERROR_INVALID_SIZE = -3,
  /* The operating system refused a socket, a thread or memory. */
  WOVENLINE_ERROR_SYSTEM = -4
} wovenline_result;

/* Under congestion, layers are shed from VIDEO2 down. */
typedef enum wovenline_layer {
  WOVENLINE_LAYER_AUDIO = 0,
  WOVENLINE_LAYER_VIDEO0 = 1,
  WOVENLINE_LAYER_VIDEO1 = 2,
  WOVENLINE_LAYER_VIDEO2 = 3
} wovenline_layer;

typedef enum wovenline_status {
  WOVENLINE_STATUS_CONNECTING = 0,
  WOVENLINE_STATUS_CONNECTED = 1,
  WOVENLINE_STATUS_DEGRADED = 2,
  WOVENLINE_STATUS_UNREACHABLE = 3
} wovenline_status;

typedef enum wovenline_reason {
  WOVENLINE_REASON_NONE = 0,
  /* Over 2% of the other participant's recent audio was lost or late. */
  WOVENLINE_REASON_RECEIVE_LOSS = 1,
  /* The other participant reports the same of this caller's audio. */
  WOVENLINE_REASON_SEND_LOSS = 2,
  /* The mesh sheds this caller's audio for lack of capacity. */
  WOVENLINE_REASON_CONGESTION = 3,
  WOVENLINE_REASON_NO_RELAY = 4,
  WOVENLINE_REASON_NO_ROUTE = 5,
  WOVENLINE_REASON_PEER_SILENT = 6,
  WOVENLINE_REASON_TICKET_EXPIRED = 7,
  WOVENLINE_REASON_CALL_ENDED = 8,
  /* In one direction, the delay plus the clock uncertainty exceeds WOVENLINE_DEADLINE_MS. */
  WOVENLINE_REASON_PATH_TOO_SLOW = 9,
  /* This participant has opened the call again, as in another process. This instance has stopped for good. */
  WOVENLINE_REASON_REPLACED = 10,
  /* In one direction, audio probably arrives in time, but a faulty or unsynchronized clock prevents the proof. */
  WOVENLINE_REASON_CLOCK_UNCERTAIN = 11
} wovenline_reason;

typedef struct wovenline_call wovenline_call;

typedef struct wovenline_buffer {
  const uint8_t* data;
  size_t size;
} wovenline_buffer;

/* Valid only during the callback that receives it. */
typedef struct wovenline_packet {
  wovenline_layer layer;
  const uint8_t* data;
  size_t size;
  /* The IDs of the relays that the packet crossed, from the sender's to the receiver's. */
  size_t route_length;
  uint16_t route[WOVENLINE_MAX_ROUTE_LENGTH];
  /* For measurement: 0, unless faulty relays took the packet through one more relay than route holds. */
  uint16_t excess_relay_id;
  /* Counts the packets of this layer from a random start, which changes when the sender restarts. It wraps. */
  uint16_t sequence_number;
  /* The earliest time at which the packet can have been sent, on read_clock_us or else this device's CLOCK_BOOTTIME
   * (Linux, Android), CLOCK_MONOTONIC_RAW (macOS, iOS) or QueryPerformanceCounter (Windows). */
  int64_t send_time_us;
} wovenline_packet;

typedef struct wovenline_state {
  wovenline_status status;
  wovenline_reason reason;
  /* The total rate that the encoders should produce. */
  uint32_t target_kbit_s;
  /* Bit (1 << layer) is set for each layer that the mesh carries. */
  uint32_t active_layer_mask;
} wovenline_state;

typedef enum wovenline_event_type {
  /* state.status or state.reason changed. */
  WOVENLINE_EVENT_STATUS = 0,
  /* state.target_kbit_s, state.active_layer_mask or audio_target_kbit_s of the statistics changed. */
  WOVENLINE_EVENT_TARGET = 1,
  /* The encoder of layer should produce a key frame. */
  WOVENLINE_EVENT_KEY_FRAME_REQUEST = 2
} wovenline_event_type;

typedef struct wovenline_event {
  wovenline_event_type type;
  wovenline_layer layer;
  wovenline_state state;
} wovenline_event;

typedef enum wovenline_message_outcome {
  /* The other participant's on_message has been called with the message. */
  WOVENLINE_MESSAGE_DELIVERED = 0,
  /* It has not, and will not be: that participant has no on_message, or left first, or the call has ended. */
  WOVENLINE_MESSAGE_NOT_DELIVERED = 1,
  /* The whole message was sent, but that participant left or the call ended before it was confirmed. */
  WOVENLINE_MESSAGE_UNKNOWN = 2
} wovenline_message_outcome;

typedef enum wovenline_log_level {
  /* As log_level, the same as WOVENLINE_LOG_INFO. */
  WOVENLINE_LOG_DEFAULT = 0,
  /* The operating system refused a socket or memory. */
  WOVENLINE_LOG_ERROR = 1,
  /* The call became degraded or unreachable, or lost a socket. */
  WOVENLINE_LOG_WARNING = 2,
  /* Any other change of the status, the relay, the transport or the networks. */
  WOVENLINE_LOG_INFO = 3,
  /* Each change of the target, and each key-frame request. */
  WOVENLINE_LOG_DEBUG = 4
} wovenline_log_level;

/* Counts are since the call was opened, and arrays are indexed by layer. */
typedef struct wovenline_statistics {
  /* The application sets this to sizeof(wovenline_statistics). */
  size_t struct_size;
  int64_t duration_us;
  uint64_t offered_packets[WOVENLINE_LAYER_COUNT];
  uint64_t sent_packets[WOVENLINE_LAYER_COUNT];
  /* What the other participant sent, as far as is known, and how much of it was delivered on time. */
  uint64_t expected_packets[WOVENLINE_LAYER_COUNT];
  uint64_t delivered_packets[WOVENLINE_LAYER_COUNT];
  uint64_t late_packets;
  uint64_t duplicate_packets;
  uint64_t invalid_datagrams;
  /* Datagrams that this device's kernel dropped on receipt or refused to send; not network loss. */
  uint64_t local_drops;
  /* Delivered over expected audio packets, from 0 to 1; 1 while none is expected. */
  double audio_on_time_fraction;
  int64_t longest_audio_gap_us;
  uint32_t failover_count;
  /* 0 while there is none. */
  uint32_t primary_relay_id;
  /* 1 while media takes the TLS fallback. */
  int32_t uses_tls;
  int64_t access_round_trip_us;
  double access_loss_fraction;
  int64_t clock_uncertainty_us;
  /* The part of expected_packets that the other participant has not confirmed, as during an outage. */
  uint64_t estimated_packets[WOVENLINE_LAYER_COUNT];
  /* The rate at which to encode audio: the admitted one, or less while a caller's link cannot carry that. */
  uint32_t audio_target_kbit_s;
} wovenline_statistics;

/* Counts are since the network was added. */
typedef struct wovenline_network_statistics {
  /* The application sets this to sizeof(wovenline_network_statistics). */
  size_t struct_size;
  /* With the headers of IP and UDP. Over TLS they omit handshakes and TCP's own acknowledgements and retransmissions.
   */
  uint64_t sent_bytes;
  uint64_t received_bytes;
  /* 1 while the call's media takes this network. */
  int32_t is_selected;
} wovenline_network_statistics;

/* Zero the structure, then set struct_size and ticket. Every other field is optional. */
typedef struct wovenline_options {
  /* sizeof(wovenline_options). */
  size_t struct_size;
  /* From the control API. */
  const char* ticket;
  /* The local IPv4 or IPv6 address used toward relays. NULL lets the kernel choose, in both families. */
  const char* bind_ip;
  /* 0: the call runs its own thread, on which callbacks arrive, and any thread may call any function.
   * 1: the application drives the call with wovenline_process_io, from one thread at a time. It needs Linux or Android.
   */
  int32_t use_application_loop;
  /* 1: never fall back to TLS over TCP. */
  int32_t disable_tls;

  /* Callbacks may call any function on the call except wovenline_process_io. */
  void* user_data;
  /* The deadline is checked on a fresh clock reading just before each packet. Packets may arrive out of order. */
  void (*on_packet)(void* user_data, const wovenline_packet* packet);
  void (*on_event)(void* user_data, const wovenline_event* event);

  /* The next two are for measurement, and must not call into the library. */
  /* Sees each authentic packet that is discarded because it cannot be proven to be on time. Its route is empty. */
  void (*on_discarded_packet)(void* user_data, const wovenline_packet* packet);
  /* Replaces the SDK's monotonic clock, in microseconds. It must run during suspend, at a rate within 100 ppm. */
  int64_t (*read_clock_us)(void* user_data);

  /* For a device that knows UTC, as from GNSS. Without it, the deadline check costs the delay of the access link a
   * second time. Stores the microseconds since the Unix epoch and the largest possible error of that reading, and
   * returns 1; returns 0 while it has no such bound. If the bound is false, packets can be delivered late. It is called
   * about once a second, from any function of the call or its thread, and must not call into the library. */
  int32_t (*read_utc_us)(void* user_data, int64_t* time_us, int64_t* max_error_us);

  /* Receives each message of the other participant once, in order. data is valid only during the callback. */
  void (*on_message)(void* user_data, const uint8_t* data, size_t size);
  /* Called once for each message that wovenline_send_message has accepted, in order, unless the call is closed first.
   */
  void (*on_message_result)(void* user_data, uint64_t message_id, wovenline_message_outcome outcome);

  /* Receives one line of text for each record from WOVENLINE_LOG_ERROR to log_level. A line never holds a ticket, a
   * key, a payload or an IP address. message is valid only during the callback, and its wording may change. */
  void (*on_log)(void* user_data, wovenline_log_level level, const char* message);
  wovenline_log_level log_level;

  /* Sees each new socket before it sends, as for Android's Network.bindSocket. bind_ip is that of the socket's network
   * in canonical form, or NULL. It is called from any function of the call or its thread, first from
   * wovenline_open_call. It must neither close the socket nor call into the library. Each new network also passes it up
   * to 10 spare sockets, which stay open, because a hang-up may need sockets after the close. */
  void (*configure_socket)(void* user_data, int socket, const char* bind_ip);

  /* Replaces on_message for a receiver that can fail to take a message, as a binding that must allocate a copy. It
   * returns 1 if it has taken the message. After 0, the message stays unconfirmed and is offered again 100 ms later. */
  int32_t (*accept_message)(void* user_data, const uint8_t* data, size_t size);
} wovenline_options;

typedef struct wovenline_region {
  /* Ends with a NUL. It is the value for a participant's region in the control API. */
  char name[WOVENLINE_MAX_REGION_NAME_SIZE + 1];
  int64_t round_trip_us;
} wovenline_region;

/* Measures the round trip to each region of probe_list, which is from GET /v1/regions, and blocks for up to 450 ms.
 * bind_ip is as in wovenline_options. *region_count is the capacity of regions, and receives how many are stored, the
 * nearest first. A region that has not answered is left out, so there is none on a network that blocks UDP. */
WOVENLINE_API wovenline_result wovenline_measure_regions(const char* probe_list, const char* bind_ip,
                                                         wovenline_region* regions, size_t* region_count);

/* Starts connecting, and returns without waiting for the network. */
WOVENLINE_API wovenline_result wovenline_open_call(const wovenline_options* options, wovenline_call** call);
/* Leaves the call and frees it; no callback runs afterwards. A NULL call is ignored. If quality_record is not NULL, it
 * receives the final statistics. No other thread may use the call meanwhile or afterwards. */
WOVENLINE_API void wovenline_close_call(wovenline_call* call, wovenline_statistics* quality_record);

/* The deadline starts now. The bytes are copied. */
WOVENLINE_API wovenline_result wovenline_send_packet(wovenline_call* call, wovenline_layer layer, const uint8_t* data,
                                                     size_t size);
/* Sends the packets of one frame with one system call. If any has an invalid size, none is sent. The result is
 * WOVENLINE_DROPPED if any was dropped. A video layer may burst by 1.8 s of its admitted rate, and a frame that exceeds
 * what is left of that is dropped whole. Until a relay has answered, the burst is 0.5 s. */
WOVENLINE_API wovenline_result wovenline_send_frame(wovenline_call* call, wovenline_layer layer,
                                                    const wovenline_buffer* packets, size_t packet_count);
/* As wovenline_send_frame, for a video frame that needs no earlier one. If all key frames are sent this way, quality
 * records count freezes exactly. Otherwise the library takes unusually large frames for key frames. */
WOVENLINE_API wovenline_result wovenline_send_key_frame(wovenline_call* call, wovenline_layer layer,
                                                        const wovenline_buffer* packets, size_t packet_count);

/* Queues a copy of a reliable message, which has no deadline. If message_id is not NULL, it receives the message's ID,
 * which counts from 1. The result is WOVENLINE_DROPPED if over 256 messages or 64 KiB would await their result. */
WOVENLINE_API wovenline_result wovenline_send_message(wovenline_call* call, const uint8_t* data, size_t size,
                                                      uint64_t* message_id);

/* Asks the other participant for a key frame of layer. The library does so itself once a video packet is lost or a
 * layer starts without one, and repeats that every 3 s while frames arrive that cannot be decoded. */
WOVENLINE_API wovenline_result wovenline_request_key_frame(wovenline_call* call, wovenline_layer layer);
/* Pauses (1) or resumes (0) sending on layer. */
WOVENLINE_API wovenline_result wovenline_set_layer_paused(wovenline_call* call, wovenline_layer layer, int32_t paused);
/* Stops (0) or resumes (1) a video layer at the other participant, as for a small or hidden picture. It leaves that
 * participant's active_layer_mask, and returns with a key-frame request. A call starts with all layers subscribed. */
WOVENLINE_API wovenline_result wovenline_set_layer_subscribed(wovenline_call* call, wovenline_layer layer,
                                                              int32_t subscribed);

/* A call starts with one unmetered network, whose ID is 0. This adds the network of the local address bind_ip, which
 * the host must route by its source, and stores its ID in network_id. A metered network carries media only while no
 * unmetered one is known to work: audio from the first overdue acknowledgement, and video after a failover. */
WOVENLINE_API wovenline_result wovenline_add_network(wovenline_call* call, const char* bind_ip, int32_t is_metered,
                                                     uint32_t* network_id);
WOVENLINE_API wovenline_result wovenline_set_network_metered(wovenline_call* call, uint32_t network_id,
                                                             int32_t is_metered);
/* Moves the call to another network without loss. The sockets are closed, and network_id becomes invalid, 2 s later.
 * Those of the last network stay open until another is added, and carry nothing but a hang-up. */
WOVENLINE_API wovenline_result wovenline_remove_network(wovenline_call* call, uint32_t network_id);
WOVENLINE_API wovenline_result wovenline_get_network_statistics(wovenline_call* call, uint32_t network_id,
                                                                wovenline_network_statistics* statistics);

WOVENLINE_API wovenline_result wovenline_get_state(wovenline_call* call, wovenline_state* state);
WOVENLINE_API wovenline_result wovenline_get_statistics(wovenline_call* call, wovenline_statistics* statistics);

/* With use_application_loop: call wovenline_process_io whenever the fd is readable (level-triggered) or the timeout
 * has passed. The fd never changes. Any other function may shorten the timeout. */
WOVENLINE_API int wovenline_get_fd(wovenline_call* call);
/* From 0 to 1,000,000. */
WOVENLINE_API int64_t wovenline_get_timeout_us(wovenline_call* call);
/* Receives, runs timers, sends, and runs the callbacks. It never blocks. */
WOVENLINE_API wovenline_result wovenline_process_io(wovenline_call* call);

/* Describes this thread's last error. Valid until its next error. */
WOVENLINE_API const char* wovenline_get_last_error(void);
/* These return static strings, such as "0.2.0", "connected" and "receive_loss". */
WOVENLINE_API const char* wovenline_get_version(void);
WOVENLINE_API const char* wovenline_get_status_name(wovenline_status status);
WOVENLINE_API const char* wovenline_get_reason_name(wovenline_reason reason);

#ifdef __cplusplus
}
#endif

#endif /* WOVENLINE_WOVENLINE_H_ */
