// Conversions between Java's values and C's. After a failure, they leave a Java exception pending and do nothing more.
#pragma once

#include <jni.h>

#include <cstdint>
#include <vector>

namespace wovenline_jni {

// The text of a Java string, which may be null.
class JavaText {
 public:
  JavaText(JNIEnv* jni, jstring string)
      : jni_(jni), string_(string), text_(string != nullptr ? jni->GetStringUTFChars(string, nullptr) : nullptr) {}
  JavaText(const JavaText&) = delete;
  ~JavaText() {
    if (text_ != nullptr) jni_->ReleaseStringUTFChars(string_, text_);
  }

  const char* get_text() const { return text_; }

 private:
  JNIEnv* jni_;
  jstring string_;
  const char* text_;
};

// A null array gives no bytes.
inline std::vector<uint8_t> copy_bytes(JNIEnv* jni, jbyteArray array) {
  std::vector<uint8_t> bytes(array != nullptr ? jni->GetArrayLength(array) : 0);
  if (!bytes.empty()) jni->GetByteArrayRegion(array, 0, bytes.size(), reinterpret_cast<jbyte*>(bytes.data()));
  return bytes;
}

inline jbyteArray make_byte_array(JNIEnv* jni, const void* data, size_t size) {
  jbyteArray array = jni->NewByteArray(size);
  if (array != nullptr) jni->SetByteArrayRegion(array, 0, size, static_cast<const jbyte*>(data));
  return array;
}

template <typename... Arguments>
jobject make_object(JNIEnv* jni, const char* class_name, const char* signature, Arguments... arguments) {
  jclass type = jni->ExceptionCheck() ? nullptr : jni->FindClass(class_name);
  if (type == nullptr) return nullptr;
  return jni->NewObject(type, jni->GetMethodID(type, "<init>", signature), arguments...);
}

// Sets the fields of an object by name.
class FieldWriter {
 public:
  FieldWriter(JNIEnv* jni, jobject object) : jni_(jni), object_(object), type_(jni->GetObjectClass(object)) {}

  void set_long(const char* name, uint64_t value) { set_field(&JNIEnv::SetLongField, name, "J", value); }
  void set_double(const char* name, double value) { set_field(&JNIEnv::SetDoubleField, name, "D", value); }
  void set_boolean(const char* name, bool value) { set_field(&JNIEnv::SetBooleanField, name, "Z", value); }
  template <size_t Size>
  void set_long_array(const char* name, const uint64_t (&values)[Size]) {
    jlongArray array = jni_->ExceptionCheck() ? nullptr : jni_->NewLongArray(Size);
    if (array != nullptr) jni_->SetLongArrayRegion(array, 0, Size, reinterpret_cast<const jlong*>(values));
    set_field(&JNIEnv::SetObjectField, name, "[J", array);
  }

 private:
  template <typename Setter, typename Value>
  void set_field(Setter setter, const char* name, const char* signature, Value value) {
    if (!jni_->ExceptionCheck()) (jni_->*setter)(object_, jni_->GetFieldID(type_, name, signature), value);
  }

  JNIEnv* jni_;
  jobject object_;
  jclass type_;
};

}  // namespace wovenline_jni
