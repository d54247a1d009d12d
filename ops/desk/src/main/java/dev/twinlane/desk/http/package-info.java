/** Routes, and the server that guards them. Knows nothing of trading. */
package dev.twinlane.desk.http;
