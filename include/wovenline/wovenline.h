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

#define WOVENLINE_API __attribute__((visibility("default")))

enum {
  WOVENLINE_LAYER_COUNT = 4,
  WOVENLINE_MAX_PAYLOAD_SIZE = 1500,
  WOVENLINE_MAX_ROUTE_LENGTH = 6,
  WOVENLINE_DEADLINE_MS = 400
};

/* Negative results are errors, and wovenline_get_last_error describes them. */
typedef enum wovenline_result {
  WOVENLINE_OK = 0,
  /* Not carried: the layer is paused, shed, not admitted or above its rate, or no relay is reachable. */
  WOVENLINE_DROPPED = 1,
  WOVENLINE_ERROR_INVALID_ARGUMENT = -1,
  WOVENLINE_ERROR_INVALID_TICKET = -2,
  /* A payload is empty or larger than WOVENLINE_MAX_PAYLOAD_SIZE. */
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
  WOVENLINE_REASON_REPLACED = 10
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
  /* The earliest time at which the packet can have been sent, on this device's CLOCK_BOOTTIME or read_clock_us. */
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
  /* state.target_kbit_s or state.active_layer_mask changed. */
  WOVENLINE_EVENT_TARGET = 1,
  /* The encoder of layer should produce a key frame. */
  WOVENLINE_EVENT_KEY_FRAME_REQUEST = 2
} wovenline_event_type;

typedef struct wovenline_event {
  wovenline_event_type type;
  wovenline_layer layer;
  wovenline_state state;
} wovenline_event;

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
} wovenline_statistics;

/* Zero the structure, then set struct_size and ticket. Every other field is optional. */
typedef struct wovenline_options {
  /* sizeof(wovenline_options). */
  size_t struct_size;
  /* From the control API. */
  const char* ticket;
  /* The local IPv4 or IPv6 address used toward relays. NULL lets the kernel choose, in both families. */
  const char* bind_ip;
  /* 0: the call runs its own thread, on which callbacks arrive, and any thread may call any function.
   * 1: the application drives the call with wovenline_process_io, from one thread at a time. */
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
} wovenline_options;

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
 * what is left of that is dropped whole. */
WOVENLINE_API wovenline_result wovenline_send_frame(wovenline_call* call, wovenline_layer layer,
                                                    const wovenline_buffer* packets, size_t packet_count);

/* Asks the other participant for a key frame of layer. */
WOVENLINE_API wovenline_result wovenline_request_key_frame(wovenline_call* call, wovenline_layer layer);
/* Pauses (1) or resumes (0) sending on layer. */
WOVENLINE_API wovenline_result wovenline_set_layer_paused(wovenline_call* call, wovenline_layer layer, int32_t paused);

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
