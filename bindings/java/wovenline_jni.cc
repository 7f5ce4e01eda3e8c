// The native methods of com.wovenline.Call.
#include <wovenline/wovenline.h>

#include <cstring>
#include <iterator>

#include "jni_values.h"

namespace wovenline_jni {
namespace {

// The local references of one callback or one region.
constexpr jint kLocalFrameSize = 8;

JavaVM* virtual_machine = nullptr;
struct {
  jmethodID packet, event, message, message_result, log, socket, exception;
} dispatch_methods;

// What Call.nativeHandle points to.
struct Binding {
  // A global reference, which is also the call's user_data.
  jobject java_call;
  wovenline_call* call;
};

wovenline_call* get_call(jlong handle) { return reinterpret_cast<Binding*>(handle)->call; }

// Attaches a thread of the SDK to the virtual machine until that thread ends.
struct ThreadAttachment {
  ThreadAttachment() { attach_thread(&JavaVM::AttachCurrentThreadAsDaemon); }
  ~ThreadAttachment() {
    if (jni != nullptr) virtual_machine->DetachCurrentThread();
  }

  // Android and OpenJDK declare different types for the first parameter.
  template <typename Output>
  void attach_thread(jint (JavaVM::*attach)(Output, void*)) {
    JavaVMAttachArgs arguments{JNI_VERSION_1_6, const_cast<char*>("wovenline"), nullptr};
    (virtual_machine->*attach)(reinterpret_cast<Output>(&jni), &arguments);
  }

  JNIEnv* jni = nullptr;
};

template <typename Dispatch>
void run_callback(void* user_data, Dispatch dispatch) {
  JNIEnv* jni = nullptr;
  if (virtual_machine->GetEnv(reinterpret_cast<void**>(&jni), JNI_VERSION_1_6) != JNI_OK) {
    thread_local ThreadAttachment attachment;
    // It still fails while the virtual machine exits.
    if (virtual_machine->GetEnv(reinterpret_cast<void**>(&jni), JNI_VERSION_1_6) != JNI_OK) return;
  }
  if (jni->PushLocalFrame(kLocalFrameSize) != JNI_OK) return jni->ExceptionDescribe();
  // A callback that closes its call deletes the global reference.
  jobject java_call = jni->NewLocalRef(static_cast<jobject>(user_data));
  dispatch(jni, [&](jmethodID method, auto... arguments) {
    if (!jni->ExceptionCheck()) jni->CallVoidMethod(java_call, method, arguments...);
  });
  if (jthrowable exception = jni->ExceptionOccurred()) {
    jni->ExceptionClear();
    jni->CallVoidMethod(java_call, dispatch_methods.exception, exception);
    jni->ExceptionClear();
  }
  jni->PopLocalFrame(nullptr);
}

// Returns 0 if the virtual machine has no memory for the message, or cannot run the callback.
int32_t accept_message(void* user_data, const uint8_t* data, size_t size) {
  bool is_dispatched = false;
  run_callback(user_data, [&](JNIEnv* jni, auto call_method) {
    jbyteArray message = make_byte_array(jni, data, size);
    is_dispatched = message != nullptr;
    is_dispatched ? call_method(dispatch_methods.message, message) : jni->ExceptionClear();
  });
  return is_dispatched ? 1 : 0;
}

void set_callbacks(wovenline_options& options) {
  options.on_packet = [](void* user_data, const wovenline_packet* packet) {
    run_callback(user_data, [&](JNIEnv* jni, auto call_method) {
      call_method(dispatch_methods.packet, static_cast<jint>(packet->layer),
                  make_byte_array(jni, packet->data, packet->size), jint{packet->sequence_number},
                  jlong{packet->send_time_us});
    });
  };
  options.on_event = [](void* user_data, const wovenline_event* event) {
    run_callback(user_data, [&](JNIEnv*, auto call_method) {
      const wovenline_state& state = event->state;
      call_method(dispatch_methods.event, event->type, event->layer, state.status, state.reason, state.target_kbit_s,
                  state.active_layer_mask);
    });
  };
  options.on_message_result = [](void* user_data, uint64_t message_id, wovenline_message_outcome outcome) {
    run_callback(user_data, [&](JNIEnv*, auto call_method) {
      call_method(dispatch_methods.message_result, static_cast<jlong>(message_id), outcome);
    });
  };
  options.on_log = [](void* user_data, wovenline_log_level level, const char* message) {
    run_callback(user_data, [&](JNIEnv* jni, auto call_method) {
      call_method(dispatch_methods.log, level - WOVENLINE_LOG_ERROR, jni->NewStringUTF(message));
    });
  };
  options.configure_socket = [](void* user_data, int socket, const char* bind_ip) {
    run_callback(user_data, [&](JNIEnv* jni, auto call_method) {
      call_method(dispatch_methods.socket, socket, bind_ip != nullptr ? jni->NewStringUTF(bind_ip) : nullptr);
    });
  };
}

// Raises a Java exception for an error. Returns whether result is WOVENLINE_OK.
bool check_result(JNIEnv* jni, wovenline_result result) {
  if (result < 0 && !jni->ExceptionCheck()) {
    const char* class_name =
        result == WOVENLINE_ERROR_SYSTEM ? "java/lang/IllegalStateException" : "java/lang/IllegalArgumentException";
    jni->ThrowNew(jni->FindClass(class_name), wovenline_get_last_error());
  }
  return result == WOVENLINE_OK;
}

jobject make_statistics(JNIEnv* jni, const wovenline_statistics& statistics) {
  jobject object = make_object(jni, "com/wovenline/Statistics", "()V");
  if (object == nullptr) return nullptr;
  FieldWriter writer(jni, object);
  writer.set_long("durationUs", statistics.duration_us);
  writer.set_long_array("offeredPackets", statistics.offered_packets);
  writer.set_long_array("sentPackets", statistics.sent_packets);
  writer.set_long_array("expectedPackets", statistics.expected_packets);
  writer.set_long_array("deliveredPackets", statistics.delivered_packets);
  writer.set_long_array("estimatedPackets", statistics.estimated_packets);
  writer.set_long("latePackets", statistics.late_packets);
  writer.set_long("duplicatePackets", statistics.duplicate_packets);
  writer.set_long("invalidDatagrams", statistics.invalid_datagrams);
  writer.set_long("localDrops", statistics.local_drops);
  writer.set_double("audioOnTimeFraction", statistics.audio_on_time_fraction);
  writer.set_long("longestAudioGapUs", statistics.longest_audio_gap_us);
  writer.set_long("failoverCount", statistics.failover_count);
  writer.set_long("primaryRelayId", statistics.primary_relay_id);
  writer.set_boolean("usesTls", statistics.uses_tls != 0);
  writer.set_long("accessRoundTripUs", statistics.access_round_trip_us);
  writer.set_double("accessLossFraction", statistics.access_loss_fraction);
  writer.set_long("clockUncertaintyUs", statistics.clock_uncertainty_us);
  writer.set_long("audioTargetKbitS", statistics.audio_target_kbit_s);
  return object;
}

jobjectArray measure_regions(JNIEnv* jni, jclass, jstring probe_list, jstring bind_ip) {
  size_t region_count = WOVENLINE_MAX_REGION_COUNT;
  std::vector<wovenline_region> regions(region_count);
  const wovenline_result result = wovenline_measure_regions(
      JavaText(jni, probe_list).get_text(), JavaText(jni, bind_ip).get_text(), regions.data(), &region_count);
  if (!check_result(jni, result)) return nullptr;
  constexpr const char* kClassName = "com/wovenline/Region";
  jobjectArray array = jni->NewObjectArray(region_count, jni->FindClass(kClassName), nullptr);
  for (size_t index = 0; index < region_count; ++index) {
    if (jni->ExceptionCheck() || jni->PushLocalFrame(kLocalFrameSize) != JNI_OK) return nullptr;
    const wovenline_region& region = regions[index];
    jbyteArray name = make_byte_array(jni, region.name, std::strlen(region.name));
    if (jobject object = make_object(jni, kClassName, "([BJ)V", name, jlong{region.round_trip_us}))
      jni->SetObjectArrayElement(array, index, object);
    jni->PopLocalFrame(nullptr);
  }
  return array;
}

jlong open_call(JNIEnv* jni, jobject java_call, jstring ticket, jstring bind_ip, jboolean disable_tls,
                jint log_level_index, jboolean accepts_messages) {
  const JavaText ticket_text(jni, ticket);
  const JavaText bind_ip_text(jni, bind_ip);
  auto* binding = new Binding{jni->NewGlobalRef(java_call), nullptr};
  wovenline_options options{};
  options.struct_size = sizeof options;
  options.ticket = ticket_text.get_text();
  options.bind_ip = bind_ip_text.get_text();
  options.disable_tls = disable_tls;
  options.log_level = static_cast<wovenline_log_level>(WOVENLINE_LOG_ERROR + log_level_index);
  options.user_data = binding->java_call;
  set_callbacks(options);
  if (accepts_messages) options.accept_message = accept_message;
  if (check_result(jni, wovenline_open_call(&options, &binding->call))) return reinterpret_cast<jlong>(binding);
  jni->DeleteGlobalRef(binding->java_call);
  delete binding;
  return 0;
}

jobject close_call(JNIEnv* jni, jclass, jlong handle) {
  const auto* binding = reinterpret_cast<Binding*>(handle);
  wovenline_statistics statistics{sizeof statistics};
  wovenline_close_call(binding->call, &statistics);
  jni->DeleteGlobalRef(binding->java_call);
  delete binding;
  return make_statistics(jni, statistics);
}

jboolean send_frame(JNIEnv* jni, jclass, jlong handle, jint layer, jobjectArray packets, jboolean is_key_frame) {
  std::vector<std::vector<uint8_t>> payloads(packets != nullptr ? jni->GetArrayLength(packets) : 0);
  std::vector<wovenline_buffer> buffers(payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    jobject packet = jni->GetObjectArrayElement(packets, index);
    payloads[index] = copy_bytes(jni, static_cast<jbyteArray>(packet));
    jni->DeleteLocalRef(packet);
    buffers[index] = {payloads[index].data(), payloads[index].size()};
  }
  const auto send_function = is_key_frame ? wovenline_send_key_frame : wovenline_send_frame;
  return check_result(
      jni, send_function(get_call(handle), static_cast<wovenline_layer>(layer), buffers.data(), buffers.size()));
}

jlong send_message(JNIEnv* jni, jclass, jlong handle, jbyteArray message) {
  const std::vector<uint8_t> bytes = copy_bytes(jni, message);
  uint64_t message_id = 0;
  check_result(jni, wovenline_send_message(get_call(handle), bytes.data(), bytes.size(), &message_id));
  return static_cast<jlong>(message_id);
}

void request_key_frame(JNIEnv* jni, jclass, jlong handle, jint layer) {
  check_result(jni, wovenline_request_key_frame(get_call(handle), static_cast<wovenline_layer>(layer)));
}

// Id is the type of a layer or of a network's ID.
template <typename Id, wovenline_result (*Setter)(wovenline_call*, Id, int32_t)>
void set_flag(JNIEnv* jni, jclass, jlong handle, jint id, jboolean value) {
  check_result(jni, Setter(get_call(handle), static_cast<Id>(id), value));
}

jint add_network(JNIEnv* jni, jclass, jlong handle, jstring bind_ip, jboolean is_metered) {
  uint32_t network_id = 0;
  check_result(jni,
               wovenline_add_network(get_call(handle), JavaText(jni, bind_ip).get_text(), is_metered, &network_id));
  return static_cast<jint>(network_id);
}

void remove_network(JNIEnv* jni, jclass, jlong handle, jint network_id) {
  check_result(jni, wovenline_remove_network(get_call(handle), network_id));
}

jobject get_network_statistics(JNIEnv* jni, jclass, jlong handle, jint network_id) {
  wovenline_network_statistics statistics{sizeof statistics};
  check_result(jni, wovenline_get_network_statistics(get_call(handle), network_id, &statistics));
  return make_object(jni, "com/wovenline/NetworkStatistics", "(JJZ)V", statistics.sent_bytes, statistics.received_bytes,
                     statistics.is_selected);
}

jobject get_state(JNIEnv* jni, jclass, jlong handle) {
  wovenline_state state{};
  check_result(jni, wovenline_get_state(get_call(handle), &state));
  return make_object(jni, "com/wovenline/State", "(IIII)V", state.status, state.reason, state.target_kbit_s,
                     state.active_layer_mask);
}

jobject get_statistics(JNIEnv* jni, jclass, jlong handle) {
  wovenline_statistics statistics{sizeof statistics};
  check_result(jni, wovenline_get_statistics(get_call(handle), &statistics));
  return make_statistics(jni, statistics);
}

template <typename Function>
JNINativeMethod describe_method(const char* name, const char* signature, Function* function) {
  return {const_cast<char*>(name), const_cast<char*>(signature), reinterpret_cast<void*>(function)};
}

bool bind_call_class(JNIEnv* jni) {
  jclass type = jni->FindClass("com/wovenline/Call");
  const auto find_method = [&](const char* name, const char* signature) {
    return jni->ExceptionCheck() ? nullptr : jni->GetMethodID(type, name, signature);
  };
  dispatch_methods = {find_method("dispatchPacket", "(I[BIJ)V"),
                      find_method("dispatchEvent", "(IIIIII)V"),
                      find_method("dispatchMessage", "([B)V"),
                      find_method("dispatchMessageResult", "(JI)V"),
                      find_method("dispatchLog", "(ILjava/lang/String;)V"),
                      find_method("dispatchSocket", "(ILjava/lang/String;)V"),
                      find_method("dispatchException", "(Ljava/lang/Throwable;)V")};
  const JNINativeMethod methods[] = {
      describe_method("nativeMeasureRegions", "(Ljava/lang/String;Ljava/lang/String;)[Lcom/wovenline/Region;",
                      measure_regions),
      describe_method("nativeOpenCall", "(Ljava/lang/String;Ljava/lang/String;ZIZ)J", open_call),
      describe_method("nativeCloseCall", "(J)Lcom/wovenline/Statistics;", close_call),
      describe_method("nativeSendFrame", "(JI[[BZ)Z", send_frame),
      describe_method("nativeSendMessage", "(J[B)J", send_message),
      describe_method("nativeRequestKeyFrame", "(JI)V", request_key_frame),
      describe_method("nativeSetLayerPaused", "(JIZ)V", set_flag<wovenline_layer, wovenline_set_layer_paused>),
      describe_method("nativeSetLayerSubscribed", "(JIZ)V", set_flag<wovenline_layer, wovenline_set_layer_subscribed>),
      describe_method("nativeAddNetwork", "(JLjava/lang/String;Z)I", add_network),
      describe_method("nativeSetNetworkMetered", "(JIZ)V", set_flag<uint32_t, wovenline_set_network_metered>),
      describe_method("nativeRemoveNetwork", "(JI)V", remove_network),
      describe_method("nativeGetNetworkStatistics", "(JI)Lcom/wovenline/NetworkStatistics;", get_network_statistics),
      describe_method("nativeGetState", "(J)Lcom/wovenline/State;", get_state),
      describe_method("nativeGetStatistics", "(J)Lcom/wovenline/Statistics;", get_statistics)};
  return !jni->ExceptionCheck() && jni->RegisterNatives(type, methods, std::size(methods)) == JNI_OK;
}

}  // namespace
}  // namespace wovenline_jni

JNIEXPORT jint JNI_OnLoad(JavaVM* virtual_machine, void* /*reserved*/) {
  wovenline_jni::virtual_machine = virtual_machine;
  JNIEnv* jni = nullptr;
  virtual_machine->GetEnv(reinterpret_cast<void**>(&jni), JNI_VERSION_1_6);
  return wovenline_jni::bind_call_class(jni) ? JNI_VERSION_1_6 : JNI_ERR;
}
