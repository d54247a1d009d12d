/** Builds HTML pages and SVG plots. It knows nothing of trading. */
package dev.twinlane.output.markup;
