find_package(fmt REQUIRED)
wovenline_add_library(report wovenline_checker wovenline_scenario fmt::fmt)
wovenline_embed_text(wovenline_report report_page.css)
wovenline_embed_text(wovenline_report report_page.js)
