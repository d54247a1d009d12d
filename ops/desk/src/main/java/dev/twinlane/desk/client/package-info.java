/** How a command finds a desk and speaks to it. */
package dev.twinlane.desk.client;
