/** The replicated log. It knows nothing of trading. */
package dev.twinlane.log;
