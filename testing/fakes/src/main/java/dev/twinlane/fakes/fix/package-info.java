/** A FIX 4.4 venue for the seeded world. It shares no code with the gateway that it tests. */
package dev.twinlane.fakes.fix;
