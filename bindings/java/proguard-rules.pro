# wovenline_jni.cc finds classes, methods and fields by name.
-keep class com.wovenline.** { *; }
