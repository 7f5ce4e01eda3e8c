# What `cmake --install` adds to the program, and the Debian packages (docs/deployment.md).
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT server)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME wovenline.conf COMPONENT server)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 60-wovenline.conf COMPONENT server)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/wovenline COMPONENT server)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT server)
install(FILES ${PROJECT_SOURCE_DIR}/README.md TYPE DOC COMPONENT server)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_CONTACT "Wovenline developers <root@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "relay mesh for real-time audio and video calls")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME wovenline)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION net)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The relay, the control node, the gateway and the operator's commands.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS adduser)
# Only control nodes need it.
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                              ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_SDK_PACKAGE_NAME libwovenline-dev)
set(CPACK_DEBIAN_SDK_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_SDK_DESCRIPTION "The caller SDK: shared and static library, headers, CMake and pkg-config files.")
# What the static library links with.
set(CPACK_DEBIAN_SDK_PACKAGE_DEPENDS "libssl-dev, libisal-dev")
if(WOVENLINE_IPSEC_MB AND IPSEC_MB_LIBRARY)
  string(APPEND CPACK_DEBIAN_SDK_PACKAGE_DEPENDS ", libipsec-mb-dev")
endif()
include(CPack)
