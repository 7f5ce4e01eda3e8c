# The SDK with the sockets and the poller of macOS, iOS and Windows.
get_target_property(net_sources wovenline_net PORTABLE_SOURCES)
get_target_property(sdk_sources wovenline_sdk SOURCES)
add_executable(portable_test_caller test_caller/test_caller.cc ${net_sources} ${sdk_sources}
               ${PROJECT_SOURCE_DIR}/src/net/platform/posix.cc ${PROJECT_SOURCE_DIR}/src/net/platform/linux.cc)
target_compile_definitions(portable_test_caller PRIVATE WOVENLINE_PORTABLE_IO
                                                        $<TARGET_PROPERTY:wovenline_sdk,COMPILE_DEFINITIONS>)
find_package(OpenSSL 3 REQUIRED)
target_link_libraries(portable_test_caller PRIVATE wovenline_client OpenSSL::SSL)

# Gives clang-tidy the compile command of the Java binding, which the CI stage java builds.
find_package(JNI REQUIRED COMPONENTS JVM)
add_library(java_binding OBJECT ${PROJECT_SOURCE_DIR}/bindings/java/wovenline_jni.cc)
target_link_libraries(java_binding PRIVATE wovenline_shared JNI::JNI)

wovenline_add_python_tests(NativeCaller native_caller_test.py)
