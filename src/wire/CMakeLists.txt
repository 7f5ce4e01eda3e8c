find_package(OpenSSL 3 REQUIRED)
wovenline_add_library(wire wovenline_common OpenSSL::Crypto)
find_path(PROTOZERO_INCLUDE_DIRECTORY protozero/varint.hpp REQUIRED)
target_include_directories(wovenline_wire SYSTEM PUBLIC ${PROTOZERO_INCLUDE_DIRECTORY})

# OFF uses OpenSSL alone, which is slower per packet; it serves comparisons and builds with fewer dependencies.
# See journal/cipher-backend.md.
include(CMakeDependentOption)
cmake_dependent_option(WOVENLINE_IPSEC_MB "Use intel-ipsec-mb for AES-GCM where it is installed" ON
                       "NOT WOVENLINE_SDK_ONLY" OFF)
find_library(IPSEC_MB_LIBRARY IPSec_MB)
find_path(IPSEC_MB_INCLUDE_DIRECTORY intel-ipsec-mb.h)
if(WOVENLINE_IPSEC_MB AND IPSEC_MB_LIBRARY AND IPSEC_MB_INCLUDE_DIRECTORY AND CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(crypto.cc PROPERTIES COMPILE_DEFINITIONS WOVENLINE_HAS_IPSEC_MB)
  target_include_directories(wovenline_wire SYSTEM PRIVATE ${IPSEC_MB_INCLUDE_DIRECTORY})
  target_link_libraries(wovenline_wire PRIVATE ${IPSEC_MB_LIBRARY})
endif()
