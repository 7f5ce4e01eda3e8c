wovenline_add_library(dashboard wovenline_http)
foreach(file IN ITEMS dashboard.html dashboard.css api.js call_lookup.js elements.js mesh_model.js dashboard.js)
  wovenline_embed_text(wovenline_dashboard ${file})
endforeach()
